// Checks, before the sender is debited, that each destination's policy would credit its outputs.

import type { Caller, CallOptions } from "./caller.js";
import { ButtonwoodError, createUnavailableError, requireSdkError } from "./error.js";
import type { ClaimPolicyResponse } from "./proto.js";
import type { Action } from "./protocol/schema.js";
import { normalizeToken, PROTOCOL_VERSION } from "./protocol/values.js";
import { readLocalTime, type Verifier } from "./verifier.js";

/** How long a policy that was read may accept outputs. Only a new read refuses one. */
const MAX_POLICY_AGE_MS = 10_000;

type PolicyReading = ClaimPolicyResponse | ButtonwoodError;

interface CacheEntry {
  reading: Promise<PolicyReading>;
  /** `Infinity` while the read is in flight. */
  finishedAtMs: number;
  /** The read is aborted once no caller waits for it. */
  waiterCount: number;
  controller: AbortController;
}

export class DestinationChecker {
  readonly #caller: Caller;
  readonly #verifier: Verifier;
  readonly #entries = new Map<number, CacheEntry>();

  constructor(caller: Caller, verifier: Verifier) {
    this.#caller = caller;
    this.#verifier = verifier;
  }

  /** Returns why the destination of an automatic output would refuse it, or why that is unknown. */
  async findRefusal(
    source: number,
    action: Action,
    options: CallOptions,
  ): Promise<ButtonwoodError | undefined> {
    if (action.kind !== "withdraw") return undefined;
    const tokensByDestination = new Map<number, Set<string>>();
    for (const { destination, token, claimMode } of action.outputs) {
      if (claimMode !== "automatic" || destination === source) continue;
      const tokens = tokensByDestination.get(destination) ?? new Set();
      tokensByDestination.set(destination, tokens.add(normalizeToken(token)));
    }
    const checks = [...tokensByDestination].map(([destination, tokens]) =>
      this.#checkDestination(source, destination, [...tokens], options).catch(requireSdkError),
    );
    const refusals = await Promise.all(checks);
    const hasReturnableOutput = action.outputs.some(
      ({ returnable, lifetimeSeconds }) => returnable === true || lifetimeSeconds !== undefined,
    );
    if (hasReturnableOutput) {
      refusals.push(await this.#checkSource(source, options).catch(requireSdkError));
    }
    options.signal?.throwIfAborted();
    return refusals.find((refusal) => refusal !== undefined);
  }

  async #checkSource(source: number, options: CallOptions): Promise<ButtonwoodError | undefined> {
    const { registry } = this.#verifier;
    // The operator may have ended the draining.
    if (registry.isChainDraining(source)) await this.fetchLatestRegistry(options);
    const reason = `chain ${source} is draining, so it sends no returnable payment`;
    return registry.isChainDraining(source)
      ? new ButtonwoodError("REFUSED_BY_POLICY", reason)
      : undefined;
  }

  async #checkDestination(
    source: number,
    destination: number,
    tokens: string[],
    options: CallOptions,
  ): Promise<ButtonwoodError | undefined> {
    const { registry } = this.#verifier;
    const isOpen = () => destination < registry.chainCount && !registry.isChainClosed(destination);
    const applyPolicy = (reading: PolicyReading) =>
      this.#applyPolicy(reading, source, destination, tokens);
    let reading: PolicyReading | undefined;
    if (isOpen()) {
      if (registry.lacksReplicas(destination)) return undefined;
      reading = await this.#readPolicy(destination, MAX_POLICY_AGE_MS, options);
      if (!applyPolicy(reading)) return undefined;
    }
    // The chain may have been admitted, closed or reopened, or the token listed.
    await this.fetchLatestRegistry(options);
    if (registry.isChainClosed(destination)) {
      const reason = `the operator has closed destination chain ${destination}`;
      return new ButtonwoodError("INVALID_DESTINATION", reason);
    }
    // The source refuses an unknown destination, and other software has no policy to read.
    if (!isOpen() || registry.lacksReplicas(destination)) return undefined;
    if (reading instanceof ButtonwoodError) return applyPolicy(reading);
    return applyPolicy(await this.#readPolicy(destination, 0, options));
  }

  /** Accepts only a server that has reached the aggregator. */
  fetchLatestRegistry(options: CallOptions): Promise<void> {
    return this.#caller.call(async (service, signal) => {
      const requestedAt = readLocalTime();
      const info = await service.getNetworkInfo({ protocolVersion: PROTOCOL_VERSION }, { signal });
      this.#verifier.acceptNetworkInfo(info, requestedAt);
      if (info.encodedCheckpoint.length > 0) return;
      throw createUnavailableError("cannot ask the aggregator for the latest registry");
    }, options);
  }

  /** Concurrent callers share one read. A failed read is not reused. */
  #readPolicy(chain: number, maxAgeMs: number, { signal }: CallOptions): Promise<PolicyReading> {
    signal?.throwIfAborted();
    const cached = this.#entries.get(chain);
    const isRecent = cached && performance.now() - cached.finishedAtMs < maxAgeMs;
    const entry = isRecent && !cached.controller.signal.aborted ? cached : this.#startRead(chain);
    entry.waiterCount++;
    return new Promise((resolve, reject) => {
      const stopWaiting = () => {
        if (--entry.waiterCount === 0) entry.controller.abort();
        reject(signal?.reason as Error);
      };
      signal?.addEventListener("abort", stopWaiting);
      void entry.reading.then(resolve, reject).finally(() => {
        signal?.removeEventListener("abort", stopWaiting);
      });
    });
  }

  #startRead(chain: number): CacheEntry {
    const controller = new AbortController();
    const reading = this.#caller
      .call((service, signal) => service.getClaimPolicy({ chain }, { signal }), controller)
      .catch(requireSdkError)
      .then((result) => {
        entry.finishedAtMs = result instanceof ButtonwoodError ? -Infinity : performance.now();
        return result;
      });
    const entry: CacheEntry = { reading, finishedAtMs: Infinity, waiterCount: 0, controller };
    this.#entries.set(chain, entry);
    return entry;
  }

  #applyPolicy(
    reading: PolicyReading,
    source: number,
    destination: number,
    tokens: string[],
  ): ButtonwoodError | undefined {
    if (reading instanceof ButtonwoodError) {
      const { code, retriable } = reading;
      const reason = `the policy of chain ${destination} is unknown: ${reading.reason}`;
      return new ButtonwoodError(code, reason, { retriable, cause: reading });
    }
    const { blockedSources, acceptsListedTokens, acceptedTokens } = reading;
    const refuse = (reason: string) =>
      new ButtonwoodError("REFUSED_BY_POLICY", `chain ${destination} ${reason}`);
    if (blockedSources.includes(source)) return refuse(`blocks source chain ${source}`);
    const refusedToken = tokens.find((token) =>
      acceptsListedTokens
        ? !this.#verifier.registry.tokens.has(token)
        : !acceptedTokens.includes(token),
    );
    return refusedToken === undefined ? undefined : refuse(`does not accept token ${refusedToken}`);
  }
}
