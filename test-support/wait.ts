// Polls for a condition.

import { setTimeout } from "node:timers/promises";

const TIMEOUT_MS = 120_000;
const POLL_INTERVAL_MS = 20;

export async function waitUntil(
  description: string,
  isMet: () => boolean | Promise<boolean>,
): Promise<void> {
  const deadlineMs = performance.now() + TIMEOUT_MS;
  while (!(await isMet())) {
    if (performance.now() > deadlineMs) throw new Error(`timeout while waiting for ${description}`);
    await setTimeout(POLL_INTERVAL_MS);
  }
}
