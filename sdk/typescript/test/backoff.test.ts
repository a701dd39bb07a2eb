// The time between a call's attempts, and the server of the next one.

import assert from "node:assert/strict";
import { test } from "node:test";
import { computeBackoffMs, MAX_BURST_RETRIES, RetryBudget } from "../src/backoff.js";
import { Caller } from "../src/caller.js";
import { ButtonwoodError } from "../src/index.js";

test("the backoff grows to seconds under overload or in a long outage, and obeys the hint", () => {
  for (const [code, hintMs, retryCount, callAgeMs, minMs, maxMs] of [
    ["UNAVAILABLE", 0, 0, 0, 5, 10],
    ["UNAVAILABLE", 0, 9, 2000, 125, 250],
    ["UNAVAILABLE", 0, 50, 20_000, 1000, 2000],
    ["UNAVAILABLE", 0, 5000, 600_000, 2000, 4000],
    ["OVERLOADED", 1, 9, 2000, 2000, 4000],
    ["OVERLOADED", 800, 0, 0, 800, 1200],
  ] as const) {
    for (let round = 0; round < 100; round++) {
      const delayMs = computeBackoffMs(
        new ButtonwoodError(code, ""),
        hintMs,
        retryCount,
        callAgeMs,
      );
      assert.ok(minMs <= delayMs && delayMs <= maxMs, `${code} ${retryCount}: ${delayMs}`);
    }
  }
});

test("retries beyond the burst follow the successes or the minimum rate", async (context) => {
  context.mock.timers.enable({ apis: ["setTimeout", "setInterval"] });
  const budget = new RetryBudget();
  const results: boolean[] = [];
  for (let index = 0; index < MAX_BURST_RETRIES + 10; index++) {
    void budget.waitForRetry(45, undefined).then((result) => results.push(result));
  }
  const countRetries = async () => {
    await new Promise((resolve) => setImmediate(resolve));
    return results.filter(Boolean).length - MAX_BURST_RETRIES;
  };
  assert.equal(await countRetries(), 0);
  budget.recordSuccess();
  assert.equal(await countRetries(), 2);
  for (let tick = 0; tick < 9; tick++) context.mock.timers.tick(5);
  assert.equal(await countRetries(), 6);
  assert.equal(results.length, MAX_BURST_RETRIES + 10);
});

test("only a gateway's own overload moves a call to the next URL", async () => {
  const urls = ["http://127.0.0.1:1", "http://127.0.0.1:2"];
  for (const serverOverloaded of [false, true]) {
    const failures: [string, number][] = [];
    const caller = new Caller({
      urls,
      fetch: () => Promise.reject(new Error("no request is expected to succeed")),
      onRetry: (_, url) => failures.push([url, performance.now()]),
    });
    const options = { retriable: true, retryAfterMs: 200, serverOverloaded };
    const succeededAtMs = await caller.call(() =>
      failures.length < 2
        ? Promise.reject(new ButtonwoodError("OVERLOADED", "injected", options))
        : Promise.resolve(performance.now()),
    );
    assert.deepEqual(
      failures.map(([url]) => url),
      [urls[0], urls[serverOverloaded ? 1 : 0]],
    );
    // A timer may fire a millisecond early.
    assert.ok(succeededAtMs - (failures[1]?.[1] ?? Infinity) >= 198);
  }
});

test("a call tries each URL once before it fails with UNAUTHENTICATED", async () => {
  const urls = [1, 2, 3].map((port) => `http://127.0.0.1:${port}`);
  const caller = new Caller({ urls, fetch: () => Promise.reject(new Error("no request")) });
  let attemptCount = 0;
  const callRefused = (refusalCount: number) => {
    attemptCount = 0;
    return caller.call(() =>
      ++attemptCount <= refusalCount
        ? Promise.reject(new ButtonwoodError("UNAUTHENTICATED", "injected"))
        : Promise.resolve(attemptCount),
    );
  };
  assert.equal(await callRefused(2), 3);
  await assert.rejects(callRefused(Infinity), { code: "UNAUTHENTICATED" });
  assert.equal(attemptCount, 3);
  for (const unavailableAttempt of [1, 2, 3]) {
    attemptCount = 0;
    const call = caller.call(() => {
      const code = ++attemptCount === unavailableAttempt ? "UNAVAILABLE" : "UNAUTHENTICATED";
      return Promise.reject(new ButtonwoodError(code, "injected", { retriable: true }));
    });
    await assert.rejects(call, { code: "UNAUTHENTICATED" });
    assert.equal(attemptCount, 3);
  }
});
