import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { ConfirmationQueue } from "../src/confirmation-queue.js";
import { createUnavailableError } from "../src/error.js";

test("10,000 confirmations all run, and at most 200 at a time", async () => {
  const queue = new ConfirmationQueue();
  let [activeCount, maxCount] = [0, 0];
  const confirm = async () => {
    maxCount = Math.max(maxCount, ++activeCount);
    await setImmediate();
    activeCount--;
  };
  await Promise.all(Array.from({ length: 10_000 }, () => queue.runConfirmation(confirm)));
  assert.equal(maxCount, 200);
});

test("a timeout fails the queued confirmations, and leaves their permits free", async () => {
  const queue = new ConfirmationQueue();
  let callCount = 0;
  const confirm = async () => {
    callCount++;
    await setImmediate();
    throw createUnavailableError("timeout");
  };
  for (const expectedCount of [200, 400]) {
    const calls = Array.from({ length: 1_000 }, () => queue.runConfirmation(confirm));
    assert.ok((await Promise.allSettled(calls)).every(({ status }) => status === "rejected"));
    assert.equal(callCount, expectedCount);
  }
});
