// Limits one chain's concurrent confirmations of final errors, because each occupies a connection.

import { ButtonwoodError } from "./error.js";

/** A gateway admits 1,000 connections for each client by default. */
const MAX_CONCURRENT_CONFIRMATIONS = 200;

interface Waiter {
  resolve: () => void;
  reject: (reason: unknown) => void;
}

export class ConfirmationQueue {
  #activeCount = 0;
  readonly #waiters = new Set<Waiter>();

  /** If `confirm` times out, the queued confirmations fail with its error, and do not each wait as long. */
  async runConfirmation<T>(confirm: () => Promise<T>, signal?: AbortSignal): Promise<T> {
    if (this.#activeCount < MAX_CONCURRENT_CONFIRMATIONS) this.#activeCount++;
    else await this.#waitForPermit(signal);
    try {
      return await confirm();
    } catch (error) {
      if (!signal?.aborted && error instanceof ButtonwoodError && error.retriable) {
        for (const waiter of this.#waiters) waiter.reject(error);
        this.#waiters.clear();
      }
      throw error;
    } finally {
      const [next] = this.#waiters;
      if (next && this.#waiters.delete(next)) next.resolve();
      else this.#activeCount--;
    }
  }

  #waitForPermit(signal?: AbortSignal): Promise<void> {
    signal?.throwIfAborted();
    const { promise, ...waiter } = createDeferred();
    const stopWaiting = () => {
      if (this.#waiters.delete(waiter)) waiter.reject(signal?.reason);
    };
    this.#waiters.add(waiter);
    signal?.addEventListener("abort", stopWaiting);
    return promise.finally(() => signal?.removeEventListener("abort", stopWaiting));
  }
}

function createDeferred(): Waiter & { promise: Promise<void> } {
  let waiter!: Waiter;
  const promise = new Promise<void>((resolve, reject) => (waiter = { resolve, reject }));
  return { promise, ...waiter };
}
