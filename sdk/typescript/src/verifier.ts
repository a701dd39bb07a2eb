// Keeps a client's registry and checkpoint time up to date.

import { equalBytes } from "@noble/curves/utils.js";
import { ATTEMPT_TIMEOUT_MS, type Service } from "./caller.js";
import { checkProof, createUnavailableError } from "./error.js";
import type { GetNetworkInfoResponse } from "./proto.js";
import type { Registry } from "./protocol/registry.js";
import { signedCheckpointCoder } from "./protocol/schema.js";
import { decodeValue } from "./protocol/values.js";

/** Bounds the drift of the estimated checkpoint time. */
const MAX_CLOCK_READING_AGE_MS = 60_000;
/** A reading lags by up to the longest interval between idle checkpoints. */
const MAX_CLOCK_LAG_MS = 5000n;

export class Verifier {
  readonly registry: Registry;
  /** The latest checkpoint's time, with the local monotonic and wall clocks when it was read. */
  #clock: { timeMs: bigint; monotonicMs: number; wallMs: number } | undefined;
  /** The fetches in flight, which concurrent callers share. */
  readonly #refreshes = new Map<Service, Promise<void>>();

  constructor(registry: Registry) {
    this.registry = registry;
  }

  acceptNetworkInfo(info: GetNetworkInfoResponse): void {
    checkProof(
      equalBytes(info.encodedGenesis, this.registry.encodedGenesis),
      `the server is not in network ${this.registry.networkId}`,
    );
    this.registry.applyEntries(info.encodedRegistryEntries);
    if (info.encodedCheckpoint.length === 0) return;
    const signed = decodeValue(signedCheckpointCoder, info.encodedCheckpoint);
    this.registry.verifyCheckpoint(signed, []);
    const { timeMs } = signed.checkpoint;
    if (timeMs >= (this.#clock?.timeMs ?? 0n)) {
      this.#clock = { timeMs, monotonicMs: performance.now(), wallMs: Date.now() };
    }
  }

  refreshNetworkInfo(service: Service): Promise<void> {
    let refresh = this.#refreshes.get(service);
    if (!refresh) {
      refresh = service
        .getNetworkInfo({}, { timeoutMs: ATTEMPT_TIMEOUT_MS })
        .then((info) => {
          this.acceptNetworkInfo(info);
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

  /** Returns `undefined` if the last reading is missing or too old. */
  estimateTimeMs(): bigint | undefined {
    if (!this.#clock) return undefined;
    const elapsedMs = performance.now() - this.#clock.monotonicMs;
    // The monotonic clock stops while a device sleeps, so the wall clock can also expire a reading.
    const ageMs = Math.max(elapsedMs, Date.now() - this.#clock.wallMs);
    if (ageMs > MAX_CLOCK_READING_AGE_MS) return undefined;
    return this.#clock.timeMs + BigInt(Math.floor(elapsedMs));
  }

  /** Returns the time of the last checkpoint that was read. */
  getCheckpointTimeMs(): bigint | undefined {
    return this.#clock?.timeMs;
  }

  discardClockReading(): void {
    this.#clock = undefined;
  }

  /** Discards the reading if the verified `timeMs` shows that checkpoint time has stepped forward. */
  observeCheckpointTime(timeMs: bigint): void {
    if (timeMs > (this.estimateTimeMs() ?? timeMs) + MAX_CLOCK_LAG_MS) this.discardClockReading();
  }

  async fetchTimeMs(service: Service): Promise<bigint> {
    await this.refreshNetworkInfo(service);
    const timeMs = this.estimateTimeMs();
    if (timeMs !== undefined) return timeMs;
    throw createUnavailableError("the checkpoint time is unknown: the aggregator did not answer");
  }
}
