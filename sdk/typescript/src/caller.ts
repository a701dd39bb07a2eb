// Runs a call as a series of attempts, with timeouts, backoff, failover and a deadline.

import {
  type Client as ConnectClient,
  ConnectError,
  createClient,
  type Interceptor,
} from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-web";
import { computeBackoffMs, RetryBudget, sleep } from "./backoff.js";
import { ButtonwoodError, classifyAttemptError, createUnavailableError } from "./error.js";
import { LivenessMonitor } from "./liveness.js";
import { limitMessageSize } from "./message-limit.js";
import { SlownessDetector } from "./slowness.js";
import { Buttonwood, ErrorSchema } from "./proto.js";
import type { Registry } from "./protocol/registry.js";

const DEFAULT_TIMEOUT_MS = 60_000;
/** `setTimeout` fires at once above this. */
const MAX_TIMEOUT_MS = 2 ** 31 - 1;
/** A server waits 16 s for a chain. */
export const ATTEMPT_TIMEOUT_MS = 21_000;
/** Retriable for an operation, which can still execute elsewhere or later, but not worth a wait. */
const UNSERVED_CHAIN_CODES = ["UNKNOWN_CHAIN", "WRONG_CHAIN", "NOT_FOUND", "ACCESS_DENIED"];
/** Every gateway would give these errors, unless one says that the overload is its own. */
const CHAIN_STATE_CODES = ["NOT_CERTIFIED", "QUOTA_EXCEEDED", "OVERLOADED"];
const NETWORK_HEADER = "buttonwood-network";
const STREAM_CONTENT_TYPE = "application/connect+proto";
const DOWNLOAD_PATH = /\/(Subscribe\w+|ReadEpochs|GetChainGenesis)$/;
/** A download's attempt is extended as long as each period brings its server's downloads this much. */
const MIN_DOWNLOAD_PROGRESS_BYTES = 64 * 1024;
/** Other downloads could otherwise extend a stalled one forever. */
const MAX_DOWNLOAD_EXTENSIONS = 30;

/** The generated client of one server. It neither retries nor verifies. */
export type Service = ConnectClient<typeof Buttonwood>;

export type NetworkFetch = typeof fetch & {
  /** Verifies later certificates with `registry`, which may have rotations that a server withholds. */
  followRegistry?: (registry: Registry) => void;
};

export interface CallerOptions {
  /** Gateways of one network. A failed attempt moves to the next. */
  urls: string[];
  /** How long each call is retried. Default: 60,000. */
  timeoutMs?: number;
  /** Default: the global one. `@buttonwood/sdk/node` has one for self-signed certificates. */
  fetch?: NetworkFetch;
  /** For gateways that have an `api_keys_file`. Every server gets it, so use `https` URLs. */
  apiKey?: string | undefined;
  /** Sees every failed attempt that will be retried. */
  onRetry?: (error: ButtonwoodError, url: string) => void;
}

export interface CallOptions {
  /** Ends the call with the signal's reason. The outcome of an operation is then unknown. */
  signal?: AbortSignal | undefined;
}

/** `signal` aborts when the attempt is given up, as after `timeoutMs`, but never after it has succeeded. */
export type Attempt<T> = (service: Service, signal: AbortSignal, timeoutMs: number) => Promise<T>;

export interface AttemptOptions extends CallOptions {
  isDownload?: boolean;
  /** Whether `NOT_CERTIFIED` means that the server has waited, so that it needs no longer backoff. */
  isLongPoll?: boolean;
}

export function createService(
  url: string,
  fetchResponse: CallerOptions["fetch"],
  networkId?: string,
  apiKey?: string,
): Service {
  if (apiKey !== undefined && !/^bwk_[0-9a-f]{64}$/i.test(apiKey)) {
    throw new ButtonwoodError("INVALID_ARGUMENT", "apiKey is not bwk_ and 64 hexadecimal digits");
  }
  if (!/^https?:\/\//i.test(url) || !URL.canParse(url)) {
    const reason = `url ${JSON.stringify(url)} is not an absolute http or https URL`;
    throw new ButtonwoodError("INVALID_ARGUMENT", reason);
  }
  // Connect asks for `redirect: "error"`, with which Node.js ignores the abort signal after a garbage
  // collection, and leaks the connection. With "manual", a redirect fails by its status instead.
  const fetchWithoutRedirects: typeof fetch = async (input, options) => {
    const isStream = new Headers(options?.headers).get("content-type") === STREAM_CONTENT_TYPE;
    const response = await (fetchResponse ?? fetch)(input, { ...options, redirect: "manual" });
    return limitMessageSize(response, isStream);
  };
  const addHeaders: Interceptor = (next) => (request) => {
    if (networkId !== undefined) request.header.set(NETWORK_HEADER, networkId);
    if (apiKey !== undefined) request.header.set("authorization", `Bearer ${apiKey}`);
    return next(request);
  };
  return createClient(
    Buttonwood,
    createConnectTransport({
      baseUrl: url,
      useBinaryFormat: true,
      fetch: fetchWithoutRedirects,
      interceptors: [addHeaders],
    }),
  );
}

/** A gateway answers an empty batch without asking another node. Its refusal is a response too. */
async function probeService(service: Service, signal: AbortSignal): Promise<void> {
  await service.submitBatch({}, { signal }).catch((error: unknown) => {
    if (ConnectError.from(error).findDetails(ErrorSchema).length === 0) throw error;
  });
}

/** Returns a `fetch` that adds the bytes of each download to `progress` as they arrive. */
function countDownloads(fetchResponse: CallerOptions["fetch"], progress: Progress): typeof fetch {
  return async (input, options) => {
    const response = await (fetchResponse ?? fetch)(input, options);
    if (!response.ok || !response.body || !DOWNLOAD_PATH.test(input as string)) return response;
    const counter = new TransformStream<Uint8Array, Uint8Array>({
      transform(chunk, controller) {
        progress.byteCount += chunk.length;
        controller.enqueue(chunk);
      },
    });
    return new Response(response.body.pipeThrough(counter), response);
  };
}

interface Progress {
  byteCount: number;
}

interface Server {
  progress: Progress;
  url: string;
  service: Service;
  monitor: LivenessMonitor;
}

/** `undefined` stands for a timeout or an abort, and `responsiveIndex` for a silent server. */
type Outcome<T> = { value: T } | { responsiveIndex: number } | undefined;

export class Caller {
  readonly #servers: Server[];
  readonly #timeoutMs: number;
  readonly #onRetry: CallerOptions["onRetry"];
  readonly #retryBudget = new RetryBudget();
  #serverIndex = 0;

  constructor(
    { urls, timeoutMs = DEFAULT_TIMEOUT_MS, onRetry, fetch, apiKey }: CallerOptions,
    networkId?: string,
  ) {
    if (!(timeoutMs > 0 && timeoutMs <= MAX_TIMEOUT_MS)) {
      const reason = `timeoutMs is ${timeoutMs}; expected 1 to ${MAX_TIMEOUT_MS}`;
      throw new ButtonwoodError("INVALID_ARGUMENT", reason);
    }
    const servers = urls.map((url) => {
      const progress = { byteCount: 0 };
      return {
        url,
        progress,
        service: createService(url, countDownloads(fetch, progress), networkId, apiKey?.trim()),
      };
    });
    const probes = servers.map(({ service }) => probeService.bind(undefined, service));
    const detector = new SlownessDetector(probes, urls);
    this.#servers = servers.map((server, index) => {
      const leaveIfSlow = (timeMs: number) => {
        void detector.recordProbe(index, timeMs).then((replacement) => {
          if (this.#serverIndex === index) this.#serverIndex = replacement ?? index;
        });
      };
      return { ...server, monitor: new LivenessMonitor(probes, index, server.url, leaveIfSlow) };
    });
    this.#timeoutMs = timeoutMs;
    this.#onRetry = onRetry;
  }

  /** Runs `attempt` until it succeeds, fails with a final error, or the timeout has passed. */
  async call<T>(
    attempt: Attempt<T>,
    { signal, isDownload = false, isLongPoll = false }: AttemptOptions = {},
  ): Promise<T> {
    const startedAtMs = performance.now();
    const deadlineMs = startedAtMs + this.#timeoutMs;
    let lastError: ButtonwoodError | undefined;
    // Only once between two errors, because a probe can also wait behind the call's own upload.
    let mayLeaveSilentServer = true;
    // Only once, because if the next gateway refuses too, all are probably overloaded.
    let mayIgnoreHint = this.#servers.length > 1;
    // Another gateway may have newer API keys, so a refusal stands once each has refused or is unavailable.
    let keyRefusal: ButtonwoodError | undefined;
    const failedIndexes = new Set<number>();
    for (let retryCount = 0; ; retryCount++) {
      signal?.throwIfAborted();
      const serverIndex = this.#serverIndex;
      const server = this.#servers[serverIndex];
      if (!server) throw new ButtonwoodError("INVALID_ARGUMENT", "urls is empty");
      const timeoutMs = Math.min(ATTEMPT_TIMEOUT_MS, deadlineMs - performance.now());
      let error: ButtonwoodError;
      let nextIndex = (serverIndex + 1) % this.#servers.length;
      try {
        const monitor = mayLeaveSilentServer ? server.monitor : undefined;
        const outcome = await runAttempt(
          attempt,
          server.service,
          monitor,
          timeoutMs,
          signal,
          isDownload ? server.progress : undefined,
        );
        if (outcome && "value" in outcome) {
          this.#retryBudget.recordSuccess();
          return outcome.value;
        }
        if (outcome) {
          nextIndex = outcome.responsiveIndex;
          mayLeaveSilentServer = false;
        }
        // An earlier error explains more than an attempt that the deadline cut short.
        const earlierError = !outcome && timeoutMs < ATTEMPT_TIMEOUT_MS ? lastError : undefined;
        error = earlierError ?? createUnavailableError(`${server.url} did not answer in time`);
      } catch (thrown) {
        error = classifyAttemptError(thrown, server.url);
        mayLeaveSilentServer = true;
      }
      signal?.throwIfAborted();
      if (error.code === "UNAUTHENTICATED") keyRefusal = error;
      else if (!error.retriable || UNSERVED_CHAIN_CODES.includes(error.code)) throw error;
      if (error === keyRefusal || error.code === "UNAVAILABLE") failedIndexes.add(serverIndex);
      if (keyRefusal && failedIndexes.size === this.#servers.length) throw keyRefusal;
      const isServerSpecific = error.serverOverloaded || !CHAIN_STATE_CODES.includes(error.code);
      if (this.#serverIndex === serverIndex && isServerSpecific) this.#serverIndex = nextIndex;
      if (isLongPoll && error.code === "NOT_CERTIFIED") retryCount = 0;
      const hintMs = error.serverOverloaded && mayIgnoreHint ? 0 : error.retryAfterMs;
      mayIgnoreHint &&= !error.serverOverloaded;
      const delayMs = computeBackoffMs(error, hintMs, retryCount, performance.now() - startedAtMs);
      if (performance.now() + delayMs >= deadlineMs) throw this.#describeTimeout(error);
      lastError = error;
      this.#onRetry?.(error, server.url);
      await sleep(delayMs, signal);
      if (
        error.code === "OVERLOADED" &&
        !(await this.#retryBudget.waitForRetry(deadlineMs - performance.now(), signal))
      ) {
        signal?.throwIfAborted();
        throw this.#describeTimeout(error);
      }
    }
  }

  #describeTimeout(cause: ButtonwoodError): ButtonwoodError {
    const reason = `the outcome is unknown after ${this.#timeoutMs} ms: ${cause.reason}`;
    const { code, retryAfterMs } = cause;
    return new ButtonwoodError(code, reason, { retriable: true, retryAfterMs, cause });
  }
}

function runAttempt<T>(
  attempt: Attempt<T>,
  service: Service,
  monitor: LivenessMonitor | undefined,
  timeoutMs: number,
  signal: AbortSignal | undefined,
  progress: Progress = { byteCount: 0 },
): Promise<Outcome<T>> {
  const controller = new AbortController();
  let cancelAttempt: () => void;
  let leaveServer: (responsiveIndex: number) => void;
  let timer: ReturnType<typeof setTimeout>;
  return new Promise<Outcome<T>>((resolve, reject) => {
    cancelAttempt = () => {
      resolve(undefined);
      controller.abort();
    };
    leaveServer = (responsiveIndex) => {
      resolve({ responsiveIndex });
      controller.abort();
    };
    const startTimer = (extensionCount: number) => {
      const requiredBytes = progress.byteCount + MIN_DOWNLOAD_PROGRESS_BYTES;
      timer = setTimeout(() => {
        if (progress.byteCount < requiredBytes || extensionCount === MAX_DOWNLOAD_EXTENSIONS)
          cancelAttempt();
        else startTimer(extensionCount + 1);
      }, timeoutMs);
    };
    startTimer(0);
    signal?.addEventListener("abort", cancelAttempt);
    monitor?.addListener(leaveServer);
    attempt(service, controller.signal, timeoutMs).then((value) => {
      monitor?.removeListener(leaveServer);
      resolve({ value });
    }, reject);
  }).finally(() => {
    clearTimeout(timer);
    signal?.removeEventListener("abort", cancelAttempt);
    monitor?.removeListener(leaveServer);
  });
}
