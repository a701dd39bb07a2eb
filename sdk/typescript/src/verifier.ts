// Keeps a client's registry and checkpoint time up to date.

import { equalBytes } from "@noble/curves/utils.js";
import { ATTEMPT_TIMEOUT_MS, type Service } from "./caller.js";
import { checkProof, createUnavailableError } from "./error.js";
import type { GetNetworkInfoResponse } from "./proto.js";
import { Domain, hashHeader, hashLeaf } from "./protocol/hashes.js";
import { computeRoot } from "./protocol/merkle.js";
import type { Registry } from "./protocol/registry.js";
import { type EpochHeader, headerCoder, signedCheckpointCoder } from "./protocol/schema.js";
import { decodeValue, PROTOCOL_VERSION } from "./protocol/values.js";

/** Bounds the drift of the estimated checkpoint time. */
const MAX_CLOCK_READING_AGE_MS = 60_000;
/**
 * A transfer id that another client may have signed is signed from a checkpoint that was the latest
 * this recently. A gateway answers sequential reads 100 ms apart, so signings must share them.
 */
const MAX_RETRY_READING_AGE_MS = 1000;
/** A reading lags by up to the longest interval between idle checkpoints. */
const MAX_CLOCK_LAG_MS = 5000n;
const STOPPING_PROBLEMS = ["aggregator_halted", "aggregator_restored", "checkpoints_stopped"];

export interface LocalTime {
  monotonicMs: number;
  wallMs: number;
}

export function readLocalTime(): LocalTime {
  return { monotonicMs: performance.now(), wallMs: Date.now() };
}

/** The monotonic clock stops while a device sleeps, so the wall clock also counts. */
function measureIntervalMs(start: LocalTime, end: LocalTime): number {
  return Math.max(end.monotonicMs - start.monotonicMs, end.wallMs - start.wallMs);
}

export class Verifier {
  registry: Registry;
  readonly #onReplace: ((registry: Registry) => void) | undefined;
  /** The latest checkpoint's time, with the local monotonic and wall clocks when it was read. */
  #clock: ({ timeMs: bigint } & LocalTime) | undefined;
  /** No server had shown a later checkpoint than that of `#clock` before this moment. */
  #latestAt: LocalTime | undefined;
  /** The fetches in flight, which concurrent callers share. */
  readonly #refreshes = new Map<Service, Promise<void>>();

  /** `onReplace` gets the registry of a recovery that has lost entries of the previous one. */
  constructor(registry: Registry, onReplace?: (registry: Registry) => void) {
    this.registry = registry;
    this.#onReplace = onReplace;
  }

  /** `info` answers a request that started at `requestedAt`. */
  acceptNetworkInfo(info: GetNetworkInfoResponse, requestedAt: LocalTime): void {
    checkProof(
      equalBytes(info.encodedGenesis, this.registry.encodedGenesis),
      `the server is not in network ${this.registry.networkId}`,
    );
    const successor = this.registry.findSuccessor(info.encodedRegistryEntries);
    if (successor) {
      this.registry = successor;
      this.#onReplace?.(successor);
    }
    this.registry.applyEntries(info.encodedRegistryEntries);
    if (info.encodedCheckpoint.length === 0) return;
    const signed = decodeValue(signedCheckpointCoder, info.encodedCheckpoint);
    this.registry.verifyCheckpoint(signed, []);
    const { timeMs } = signed.checkpoint;
    if (timeMs >= (this.#clock?.timeMs ?? 0n)) {
      this.#clock = { timeMs, ...readLocalTime() };
    }
    if (requestedAt.monotonicMs >= (this.#latestAt?.monotonicMs ?? 0)) this.#latestAt = requestedAt;
  }

  refreshNetworkInfo(service: Service): Promise<void> {
    let refresh = this.#refreshes.get(service);
    if (!refresh) {
      const requestedAt = readLocalTime();
      refresh = service
        .getNetworkInfo({ protocolVersion: PROTOCOL_VERSION }, { timeoutMs: ATTEMPT_TIMEOUT_MS })
        .then((info) => {
          this.acceptNetworkInfo(info, requestedAt);
        })
        .finally(() => this.#refreshes.delete(service));
      this.#refreshes.set(service, refresh);
    }
    return refresh;
  }

  /**
   * Runs `check`. A failure may be due to a registry entry that is not known here yet, so it counts
   * only after a refresh from `service`.
   */
  async verify<T>(service: Service, check: (registry: Registry) => T): Promise<T> {
    try {
      return check(this.registry);
    } catch {
      await this.refreshNetworkInfo(service);
      return check(this.registry);
    }
  }

  /**
   * Returns the latest certified header of `chain` from the aggregator, which also knows that of a
   * paused chain. Returns `undefined` while it issues no checkpoints: a restored one shows the cut
   * before the operator has accepted the loss.
   */
  async fetchCertifiedHeader(
    service: Service,
    chain: number,
    options: Parameters<Service["getNetworkStatus"]>[1],
  ): Promise<EpochHeader | undefined> {
    const status = await service.getNetworkStatus({}, options);
    if (status.problems.some(({ kind }) => STOPPING_PROBLEMS.includes(kind))) return undefined;
    const signed = decodeValue(signedCheckpointCoder, status.encodedCheckpoint);
    const headers = status.chains.map(({ encodedHeader }) =>
      decodeValue(headerCoder, encodedHeader),
    );
    const leaves = headers.map((header) => hashLeaf(Domain.networkHeader, hashHeader(header)));
    checkProof(
      equalBytes(computeRoot(leaves), signed.checkpoint.networkRoot),
      "the headers do not match networkRoot",
    );
    await this.verify(service, (registry) => {
      registry.verifyCheckpoint(signed, []);
    });
    return headers[chain];
  }

  /** Returns `undefined` if the last reading is missing or too old. */
  estimateTimeMs(): bigint | undefined {
    if (!this.#clock) return undefined;
    const elapsedMs = performance.now() - this.#clock.monotonicMs;
    if (measureIntervalMs(this.#clock, readLocalTime()) > MAX_CLOCK_READING_AGE_MS)
      return undefined;
    return this.#clock.timeMs + BigInt(Math.floor(elapsedMs));
  }

  /** Returns the time of the last checkpoint that was read. */
  getCheckpointTimeMs(): bigint | undefined {
    return this.#clock?.timeMs;
  }

  discardClockReading(): void {
    this.#clock = undefined;
    this.#latestAt = undefined;
  }

  /** Discards the reading if the verified `timeMs` shows that checkpoint time has stepped forward. */
  observeCheckpointTime(timeMs: bigint): void {
    if (timeMs > (this.estimateTimeMs() ?? timeMs) + MAX_CLOCK_LAG_MS) this.discardClockReading();
  }

  /**
   * With `retriedAt`, also returns `undefined` if another client may have read a later checkpoint
   * over `maxAgeMs` before that moment.
   */
  findTimeMs(retriedAt?: LocalTime, maxAgeMs = MAX_RETRY_READING_AGE_MS): bigint | undefined {
    const isRecent =
      !retriedAt || (this.#latestAt && measureIntervalMs(this.#latestAt, retriedAt) <= maxAgeMs);
    return isRecent ? this.estimateTimeMs() : undefined;
  }

  async fetchTimeMs(service: Service, retriedAt?: LocalTime, maxAgeMs?: number): Promise<bigint> {
    // A fetch in flight may have started too early.
    await this.#refreshes.get(service);
    if (this.findTimeMs(retriedAt, maxAgeMs) === undefined) await this.refreshNetworkInfo(service);
    const timeMs = this.findTimeMs(retriedAt, maxAgeMs);
    if (timeMs !== undefined) return timeMs;
    throw createUnavailableError("the checkpoint time is unknown: the aggregator did not answer");
  }
}
