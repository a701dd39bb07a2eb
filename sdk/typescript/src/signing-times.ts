// Gives each signing of a transfer id a strictly later time than the one before it. A chain's refusal
// covers every signing of the id up to the refused one's time.

/** Between one and two times this many of the latest signings are remembered. */
const MAX_GENERATION_SIZE = 32_768;
/** With at most 19 digits, a later time fits in 64 bits. */
const RECORDED_REFUSAL =
  /^the chain has refused this transfer id for good up to valid_until_ms=(\d{1,19});/;

const normalizeId = (transferId: string) => transferId.trim().toLowerCase();

export class SigningTimes {
  #current = new Map<string, bigint>();
  #previous = new Map<string, bigint>();
  /** The lifetime of each of the latest times that were chosen for ids which another client may have signed. */
  readonly #retryLifetimesMs = new Map<bigint, number>();

  recordRetryTime(validUntilMs: bigint, lifetimeMs: number): void {
    const lifetimesMs = this.#retryLifetimesMs;
    lifetimesMs.set(validUntilMs, Math.max(lifetimeMs, lifetimesMs.get(validUntilMs) ?? 0));
    const [oldestMs] = lifetimesMs.size > MAX_GENERATION_SIZE ? lifetimesMs.keys() : [];
    if (oldestMs !== undefined) lifetimesMs.delete(oldestMs);
  }

  findRetryLifetimeMs(validUntilMs: bigint): number | undefined {
    return this.#retryLifetimesMs.get(validUntilMs);
  }

  #getLastValidUntilMs(transferId: string): bigint | undefined {
    const key = normalizeId(transferId);
    return this.#current.get(key) ?? this.#previous.get(key);
  }

  /** Makes the next signing of `transferId` later than a recorded refusal that `message` names. */
  observeRefusal(transferId: string, message: string): void {
    const timeMs = findRefusalTimeMs(message);
    if (timeMs !== undefined) this.chooseValidUntilMs(transferId, timeMs);
  }

  /** Returns `requestedMs`, unless `transferId` has been signed with that time or a later one. */
  chooseValidUntilMs(transferId: string, requestedMs: bigint): bigint {
    const lastMs = this.#getLastValidUntilMs(transferId) ?? -1n;
    const validUntilMs = requestedMs > lastMs ? requestedMs : lastMs + 1n;
    if (this.#current.size >= MAX_GENERATION_SIZE) {
      this.#previous = this.#current;
      this.#current = new Map();
    }
    this.#current.set(normalizeId(transferId), validUntilMs);
    return validUntilMs;
  }
}

/** Returns the time of the recorded refusal that an error's `message` names. */
export function findRefusalTimeMs(message: string): bigint | undefined {
  const timeMs = RECORDED_REFUSAL.exec(message)?.[1];
  return timeMs === undefined ? undefined : BigInt(timeMs);
}
