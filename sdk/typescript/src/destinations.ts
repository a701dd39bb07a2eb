// Checks, before the sender is debited, that each destination's policy would credit its outputs.

import type { Caller, CallOptions } from "./caller.js";
import { ButtonwoodError, createUnavailableError, describeError } from "./error.js";
import type { ClaimPolicyResponse } from "./proto.js";
import type { Action } from "./protocol/schema.js";
import { normalizeToken } from "./protocol/values.js";
import type { Verifier } from "./verifier.js";

/** Bounds the wait for a destination that is down. Covers an election. */
const POLICY_TIMEOUT_MS = 5000;
/** How long a policy that was read may accept outputs. Only a new read refuses one. */
const MAX_POLICY_AGE_MS = 10_000;

type PolicyReading =
  | { kind: "policy"; policy: ClaimPolicyResponse }
  // The source refuses an unknown destination, and other software has no policy to read.
  | { kind: "absent" }
  | { kind: "unanswered"; cause: unknown };

interface CacheEntry {
  reading: Promise<PolicyReading>;
  /** `Infinity` while the read is in flight. */
  finishedAtMs: number;
}

export class DestinationChecker {
  readonly #caller: Caller;
  readonly #verifier: Verifier;
  readonly #entries = new Map<number, CacheEntry>();

  constructor(caller: Caller, verifier: Verifier) {
    this.#caller = caller;
    this.#verifier = verifier;
  }

  /**
   * Returns why the destination of an automatic output would refuse it, if one would. A destination
   * that does not answer is assumed to have the default policy.
   */
  async findRefusal(
    source: number,
    action: Action,
    options: CallOptions,
  ): Promise<ButtonwoodError | undefined> {
    if (action.kind !== "withdraw") return undefined;
    const tokensByDestination = new Map<number, Set<string>>();
    for (const { destination, token, claimMode } of action.outputs) {
      if (claimMode !== "automatic" || destination === source) continue;
      // The source refuses it.
      if (this.#verifier.registry.isChainClosed(destination)) continue;
      const tokens = tokensByDestination.get(destination) ?? new Set();
      tokensByDestination.set(destination, tokens.add(normalizeToken(token)));
    }
    const checks = [...tokensByDestination].map(async ([destination, tokens]) => {
      const check = (reading: PolicyReading) =>
        this.#applyPolicy(reading, source, destination, [...tokens]);
      if (!check(await this.#readPolicy(destination, MAX_POLICY_AGE_MS))) return undefined;
      const reading = await this.#readPolicy(destination, 0);
      // A token may have been listed since the last fetch of the registry.
      const isStale = await this.#caller.call(async (service, signal) => {
        const info = await service.getNetworkInfo({}, { signal });
        this.#verifier.acceptNetworkInfo(info);
        return info.encodedCheckpoint.length === 0;
      }, options);
      const dependsOnListings =
        reading.kind === "policy" &&
        reading.policy.acceptsListedTokens &&
        !reading.policy.blockedSources.includes(source);
      const refusal = check(reading);
      return refusal && isStale && dependsOnListings
        ? createUnavailableError("cannot ask the aggregator whether the token is listed")
        : refusal;
    });
    const refusals = await Promise.all(checks);
    options.signal?.throwIfAborted();
    return refusals.find((refusal) => refusal !== undefined);
  }

  /** Concurrent callers share one read. */
  #readPolicy(chain: number, maxAgeMs: number): Promise<PolicyReading> {
    const cached = this.#entries.get(chain);
    if (cached && performance.now() - cached.finishedAtMs < maxAgeMs) return cached.reading;
    const reading = this.#fetchPolicy(chain).then((result) => {
      entry.finishedAtMs = performance.now();
      if (result.kind === "absent" && chain >= this.#verifier.registry.chainCount) {
        this.#entries.delete(chain);
      }
      return result;
    });
    const entry: CacheEntry = { reading, finishedAtMs: Infinity };
    this.#entries.set(chain, entry);
    return reading;
  }

  async #fetchPolicy(chain: number): Promise<PolicyReading> {
    try {
      const policy = await this.#caller.call(
        (service, signal) => service.getClaimPolicy({ chain }, { signal }),
        { signal: AbortSignal.timeout(POLICY_TIMEOUT_MS) },
      );
      return { kind: "policy", policy };
    } catch (cause) {
      const isAbsent =
        cause instanceof ButtonwoodError && ["NOT_FOUND", "UNKNOWN_CHAIN"].includes(cause.code);
      return isAbsent ? { kind: "absent" } : { kind: "unanswered", cause };
    }
  }

  #applyPolicy(
    reading: PolicyReading,
    source: number,
    destination: number,
    tokens: string[],
  ): ButtonwoodError | undefined {
    if (reading.kind === "absent") return undefined;
    const unlistedToken = tokens.find((token) => !this.#verifier.registry.tokens.has(token));
    if (reading.kind === "unanswered") {
      if (unlistedToken === undefined) return undefined;
      const reason = `the policy of chain ${destination} is unknown, and token ${unlistedToken} is not listed`;
      return createUnavailableError(`${reason}: ${describeError(reading.cause)}`, reading.cause);
    }
    const { blockedSources, acceptsListedTokens, acceptedTokens } = reading.policy;
    const refuse = (reason: string) =>
      new ButtonwoodError("REFUSED_BY_POLICY", `chain ${destination} ${reason}`);
    if (blockedSources.includes(source)) return refuse(`blocks source chain ${source}`);
    const refusedToken = acceptsListedTokens
      ? unlistedToken
      : tokens.find((token) => !acceptedTokens.includes(token));
    return refusedToken === undefined ? undefined : refuse(`does not accept token ${refusedToken}`);
  }
}
