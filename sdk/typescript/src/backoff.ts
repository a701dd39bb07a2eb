// Decides how long a call waits before its next attempt.

import type { ButtonwoodError } from "./error.js";

const INITIAL_BACKOFF_MS = 10;
const MAX_BACKOFF_MS = 4000;
/**
 * Except after `OVERLOADED`, the backoff exceeds this only as a share of the call's age. So a failover
 * is noticed within this time, and a long outage within a tenth of its length.
 */
const FAILOVER_BACKOFF_MS = 250;
const CALL_AGE_PER_BACKOFF = 10;

/** As many retries as a client has operations in flight to one chain. */
export const MAX_BURST_RETRIES = 4000;
/** Above 1, so that the rate of retries grows again after an outage. */
const RETRIES_PER_SUCCESS = 2;
/** An empty budget allows one retry in this time. */
const MIN_RETRY_INTERVAL_MS = 10;

/** It has jitter, and is at least `hintMs`. */
export function computeBackoffMs(
  { code }: ButtonwoodError,
  hintMs: number,
  retryCount: number,
  callAgeMs: number,
): number {
  const limitMs =
    code === "OVERLOADED"
      ? Infinity
      : Math.max(FAILOVER_BACKOFF_MS, callAgeMs / CALL_AGE_PER_BACKOFF);
  const backoffMs = Math.min(INITIAL_BACKOFF_MS * 2 ** retryCount, limitMs, MAX_BACKOFF_MS);
  const jitter = 0.5 + Math.random() / 2;
  return Math.max(backoffMs * jitter, hintMs * (0.5 + jitter));
}

/** Resolves after `delayMs`, when `signal` aborts, or when the function that `onStart` gets is called. */
export function sleep(
  delayMs: number,
  signal: AbortSignal | undefined,
  onStart?: (wake: () => void) => void,
): Promise<void> {
  return new Promise((resolve) => {
    const wake = () => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", wake);
      resolve();
    };
    const timer = setTimeout(wake, signal?.aborted ? 0 : delayMs);
    signal?.addEventListener("abort", wake);
    onStart?.(wake);
  });
}

/**
 * Bounds the rate of retries after `OVERLOADED` by the rate of successful calls. A call that finds the
 * budget empty waits its turn: to fail it would leave a payment's outcome unknown.
 */
export class RetryBudget {
  #retryCount = MAX_BURST_RETRIES;
  /** In order of arrival. It is empty while `#retryCount` is positive. */
  readonly #waiters = new Set<() => void>();
  #timer: ReturnType<typeof setInterval> | undefined;

  recordSuccess(): void {
    for (let count = 0; count < RETRIES_PER_SUCCESS; count++) this.#addRetry();
  }

  /** Returns false if `timeoutMs` passes, or `signal` aborts, before the call's turn. */
  async waitForRetry(timeoutMs: number, signal: AbortSignal | undefined): Promise<boolean> {
    if (this.#retryCount > 0) return this.#retryCount-- > 0;
    this.#timer ??= setInterval(this.#addRetry.bind(this), MIN_RETRY_INTERVAL_MS);
    let waiter: () => void = () => undefined;
    await sleep(timeoutMs, signal, (wake) => this.#waiters.add((waiter = wake)));
    const wasWaiting = this.#waiters.delete(waiter);
    if (this.#waiters.size === 0) {
      clearInterval(this.#timer);
      this.#timer = undefined;
    }
    return !wasWaiting;
  }

  #addRetry(): void {
    for (const wake of this.#waiters) {
      this.#waiters.delete(wake);
      wake();
      return;
    }
    this.#retryCount = Math.min(this.#retryCount + 1, MAX_BURST_RETRIES);
  }
}
