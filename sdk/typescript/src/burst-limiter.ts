// Spreads a burst of requests to one server over few connections, without a limit on open requests.

/** A gateway admits 1,000 connections for each client by default. */
const PERMIT_COUNT = 400;
/**
 * A permit expires after about 1 s, so streams and calls that wait for a chain cannot block others.
 * It counts ticks, because a busy event loop also delays responses that have arrived.
 */
const PERMIT_TICK_COUNT = 20;
const TICK_INTERVAL_MS = 50;

export class BurstLimiter {
  #freePermitCount = PERMIT_COUNT;
  readonly #waiters: (() => void)[] = [];

  /** Calls `send` with a permit, which it holds until its promise settles or the permit expires. */
  async runRequest<T>(send: () => Promise<T>): Promise<T> {
    if (this.#freePermitCount > 0) this.#freePermitCount--;
    else await new Promise<void>((resolve) => this.#waiters.push(resolve));
    let remainingTickCount = PERMIT_TICK_COUNT;
    const releasePermit = () => {
      clearInterval(timer);
      // undici reuses a connection only after the current iteration of the event loop.
      setImmediate(() => {
        const waiter = this.#waiters.shift();
        if (waiter) waiter();
        else this.#freePermitCount++;
      });
    };
    const timer = setInterval(() => {
      if (--remainingTickCount === 0) releasePermit();
    }, TICK_INTERVAL_MS);
    try {
      return await send();
    } finally {
      if (remainingTickCount > 0) releasePermit();
    }
  }
}
