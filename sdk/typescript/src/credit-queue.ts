// Combines the concurrent waits for credits at one server into WaitForCredits requests.

import { concatBytes } from "@noble/curves/utils.js";
import type { Service } from "./caller.js";
import { classifyAttemptError, createUnavailableError, readErrorMessage } from "./error.js";

const MAX_REQUEST_EXITS = 1000;
/** Of those that are not full. A browser opens at most 6 HTTP/1.1 connections to a server. */
const MAX_SMALL_REQUESTS = 3;
/** At that limit, a request this old is aborted, and its waits join the next. So none blocks a later one. */
const MAX_BLOCKING_MS = 250;

export interface UnverifiedOutcome {
  isReturned: boolean;
  /** A return receipt if `isReturned`, and otherwise a claim receipt. */
  encoded: Uint8Array;
}

interface Wait {
  exit: Uint8Array;
  deadlineMs: number;
  signal: AbortSignal;
  resolve: (outcome: UnverifiedOutcome) => void;
  reject: (error: unknown) => void;
}

interface Request {
  /** The waits that have no result yet, by their index in the request. */
  waits: Map<number, Wait>;
  controller: AbortController;
  startedAtMs: number;
}

export class CreditQueue {
  readonly #service: Service;
  /** In order of arrival. An attempt's timeout bounds how long a wait stays. */
  #pending: Wait[] = [];
  /** The oldest first. */
  readonly #smallRequests = new Set<Request>();
  readonly #requests = new Set<Request>();
  #isFlushScheduled = false;
  #timer: ReturnType<typeof setTimeout> | undefined;
  #isSweepScheduled = false;

  constructor(service: Service) {
    this.#service = service;
  }

  /**
   * Returns the outcome of each encoded exit. It fails with `NOT_CERTIFIED` after
   * `timeoutMs`, or after the shorter one of a wait in the same request.
   */
  waitForCredits(
    exits: Uint8Array[],
    timeoutMs: number,
    signal: AbortSignal,
  ): Promise<UnverifiedOutcome>[] {
    const deadlineMs = performance.now() + timeoutMs;
    signal.addEventListener("abort", this.#scheduleSweep);
    this.#scheduleFlush();
    return exits.map(
      (exit) =>
        new Promise((resolve, reject) => {
          this.#pending.push({ exit, deadlineMs, signal, resolve, reject });
        }),
    );
  }

  /** Aborts the requests for which nobody waits, so that they do not keep a process running. */
  readonly #scheduleSweep = (): void => {
    if (this.#isSweepScheduled) return;
    this.#isSweepScheduled = true;
    setTimeout(() => {
      this.#isSweepScheduled = false;
      for (const { waits, controller } of this.#requests) {
        if (waits.size > 0 && [...waits.values()].every(({ signal }) => signal.aborted)) {
          controller.abort();
        }
      }
    });
  };

  #scheduleFlush(): void {
    if (this.#isFlushScheduled) return;
    this.#isFlushScheduled = true;
    queueMicrotask(() => {
      this.#isFlushScheduled = false;
      this.#flushWaits();
    });
  }

  #flushWaits(): void {
    clearTimeout(this.#timer);
    this.#pending = this.#pending.filter(({ signal }) => !signal.aborted);
    while (this.#pending.length > 0) {
      const [oldest] = this.#smallRequests;
      const isAtLimit = this.#smallRequests.size >= MAX_SMALL_REQUESTS;
      if (oldest && isAtLimit && this.#pending.length < MAX_REQUEST_EXITS) {
        const delayMs = oldest.startedAtMs + MAX_BLOCKING_MS - performance.now();
        if (delayMs > 0) {
          this.#timer = setTimeout(this.#flushWaits.bind(this), delayMs);
          return;
        }
        this.#pending.unshift(...oldest.waits.values());
        oldest.waits.clear();
        oldest.controller.abort();
        this.#smallRequests.delete(oldest);
      }
      void this.#sendRequest(this.#pending.splice(0, MAX_REQUEST_EXITS));
    }
  }

  async #sendRequest(batch: Wait[]): Promise<void> {
    const [waits, controller] = [new Map(batch.entries()), new AbortController()];
    const request = { waits, controller, startedAtMs: performance.now() };
    this.#requests.add(request);
    if (batch.length < MAX_REQUEST_EXITS) this.#smallRequests.add(request);
    const takeWait = (index: number) => {
      const wait = waits.get(index);
      waits.delete(index);
      return wait;
    };
    const deadlineMs = Math.min(...batch.map(({ deadlineMs }) => deadlineMs));
    const timeoutMs = Math.max(0, Math.floor(deadlineMs - request.startedAtMs));
    try {
      const exits = batch.map(({ exit }) => exit);
      const { signal } = controller;
      for await (const response of this.#service.waitForCredits({ exits, timeoutMs }, { signal })) {
        for (const { certificate, indexes, inclusions } of response.creditGroups) {
          for (const [groupIndex, inclusion] of inclusions.entries()) {
            const encoded = concatBytes(certificate, inclusion);
            takeWait(indexes[groupIndex] ?? -1)?.resolve({ isReturned: false, encoded });
          }
        }
        for (const { index = -1, receipt } of response.returns) {
          takeWait(index)?.resolve({ isReturned: true, encoded: receipt.slice() });
        }
        for (const { indexes, error } of response.failures) {
          if (!error) continue;
          const failure = readErrorMessage(error);
          for (const index of indexes) takeWait(index)?.reject(failure);
        }
      }
      if (waits.size > 0) throw new Error("an exit has no result");
    } catch (error) {
      // The refusal of a whole request says nothing about any one exit.
      const { retriable, message } = classifyAttemptError(error, "the server");
      const failure = retriable ? error : createUnavailableError(message, error);
      for (const { reject } of waits.values()) reject(failure);
    } finally {
      this.#requests.delete(request);
      this.#smallRequests.delete(request);
      this.#scheduleFlush();
    }
  }
}
