// Combines concurrent submissions for one chain and server into SubmitBatch requests.

import { ATTEMPT_TIMEOUT_MS, type Service } from "./caller.js";
import { classifyAttemptError, createUnavailableError } from "./error.js";
import type { OperationResult } from "./proto.js";

const MAX_BATCH_OPERATIONS = 1000;
/** Well below the request limit of 4 MiB. */
const MAX_BATCH_BYTES = 256 * 1024;
/** A browser opens at most 6 HTTP/1.1 connections to a server. */
const MAX_REQUESTS_IN_FLIGHT = 4;

interface Submission {
  encoded: Uint8Array;
  /** When its attempt is given up. */
  deadlineMs: number;
  resolve: (result: OperationResult | undefined) => void;
  reject: (error: unknown) => void;
}

export class SubmitQueue {
  readonly #service: Service;
  /** In order of arrival. An attempt's timeout bounds how long a submission stays. */
  readonly #pending = new Set<Submission>();
  #requestCount = 0;
  #isFlushScheduled = false;

  constructor(service: Service) {
    this.#service = service;
  }

  /** Returns `undefined` if the response lacks the result. Once `signal` aborts, it is not sent. */
  submit(
    encoded: Uint8Array,
    timeoutMs: number,
    signal: AbortSignal,
  ): Promise<OperationResult | undefined> {
    return new Promise((resolve, reject) => {
      const submission = { encoded, deadlineMs: performance.now() + timeoutMs, resolve, reject };
      this.#pending.add(submission);
      signal.addEventListener("abort", () => this.#pending.delete(submission));
      this.#scheduleFlush();
    });
  }

  #scheduleFlush(): void {
    if (this.#isFlushScheduled) return;
    this.#isFlushScheduled = true;
    queueMicrotask(() => {
      this.#isFlushScheduled = false;
      while (this.#pending.size > 0 && this.#requestCount < MAX_REQUESTS_IN_FLIGHT) {
        void this.#sendBatch(this.#takeBatch());
      }
    });
  }

  #takeBatch(): Submission[] {
    const batch = [];
    let byteCount = 0;
    for (const submission of this.#pending) {
      if (batch.length === MAX_BATCH_OPERATIONS || byteCount >= MAX_BATCH_BYTES) break;
      this.#pending.delete(submission);
      batch.push(submission);
      byteCount += submission.encoded.length;
    }
    return batch;
  }

  async #sendBatch(batch: Submission[]): Promise<void> {
    this.#requestCount++;
    const deadlineMs = Math.max(...batch.map(({ deadlineMs }) => deadlineMs));
    const timeoutMs = Math.max(0, Math.ceil(deadlineMs - performance.now()));
    try {
      const { results } = await this.#service.submitBatch(
        { operations: batch.map(({ encoded }) => ({ encoded })), encodedOnly: true, timeoutMs },
        { timeoutMs: ATTEMPT_TIMEOUT_MS },
      );
      for (const [index, { resolve }] of batch.entries()) resolve(results[index]);
    } catch (error) {
      // The refusal of a whole request says nothing about the outcome of any one operation.
      const { retriable, message } = classifyAttemptError(error, "the server");
      const failure = retriable ? error : createUnavailableError(message, error);
      for (const { reject } of batch) reject(failure);
    } finally {
      this.#requestCount--;
      this.#scheduleFlush();
    }
  }
}
