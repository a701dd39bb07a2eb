// When a client leaves a gateway that still answers.

import assert from "node:assert/strict";
import { test } from "node:test";
import { SlownessDetector } from "../src/slowness.js";

/** Gateway 0 has answered in `bestMs`, and now each takes its time of `timesMs`. `Infinity` fails. */
async function findReplacements(bestMs: number, timesMs: number[], hostnames = ["a", "b", "c"]) {
  let nowMs = 0;
  let probeCount = 0;
  const pending: { endMs: number; resolve: (value?: unknown) => void }[] = [];
  const probes = timesMs.map((timeMs) => () => {
    probeCount++;
    if (timeMs === Infinity) return Promise.reject(new Error("refused"));
    return new Promise((resolve) => pending.push({ endMs: nowMs + timeMs, resolve }));
  });
  const urls = hostnames.map((hostname) => `https://${hostname}.test`);
  const detector = new SlownessDetector(probes, urls, () => nowMs);
  const results = [];
  for (const timeMs of [bestMs, ...Array<number>(11).fill(timesMs[0] ?? 0)]) {
    const result = detector.recordProbe(0, timeMs);
    for (;;) {
      await new Promise((resolve) => setImmediate(resolve));
      const probe = pending.sort((left, right) => left.endMs - right.endMs).shift();
      if (!probe) break;
      nowMs = probe.endMs;
      probe.resolve();
    }
    results.push(await result);
  }
  return { replacements: results.filter((result) => result !== undefined), probeCount };
}

test("a slow gateway is left only for a much faster one on another host", async () => {
  for (const [bestMs, timesMs, hostnames, replacements, probeCount] of [
    [2, [80, 70, 3], ["a", "b", "c"], [2], 18],
    [2, [80, 70, Infinity], ["a", "b", "c"], [], 18],
    [2, [80, 3, 70], ["a", "a", "c"], [], 12],
    [70, [80, 3, 3], ["a", "b", "c"], [], 0],
  ] as const) {
    const found = await findReplacements(bestMs, [...timesMs], [...hostnames]);
    assert.deepEqual(found, { replacements, probeCount }, timesMs.join());
  }
});
