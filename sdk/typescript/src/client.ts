// The client of one pinned network. Its calls retry, fail over and verify.

import { hex } from "@scure/base";
import { readAmount } from "./amount.js";
import {
  type Attempt,
  type AttemptOptions,
  Caller,
  type CallerOptions,
  type CallOptions,
  type Service,
} from "./caller.js";
import { ConfirmationQueue } from "./confirmation-queue.js";
import { fetchOutcome, generateAnswerNonce } from "./confirmation.js";
import { CreditQueue } from "./credit-queue.js";
import { DestinationChecker } from "./destinations.js";
import {
  ButtonwoodError,
  checkProof,
  classifyAttemptError,
  createReturnedError,
  readErrorMessage,
  requireSdkError,
  throwAsRetriable,
} from "./error.js";
import type { ExternalWallet } from "./external-wallet.js";
import * as listings from "./listings.js";
import { fetchStatement, type Statement, type StatementQuery } from "./statement.js";
import { WaitingFor } from "./proto.js";
import { verifyAnswer } from "./protocol/answers.js";
import { computeAddress } from "./protocol/hashes.js";
import {
  type ClaimReceipt,
  type EpochTransfers,
  type OperationReceipt,
  type ReturnReceipt,
  type TransferKind,
  verifyClaimReceipt,
  verifyCreditOfExit,
  verifyOperationReceipt,
  verifyReturnOfExit,
  verifyReturnReceipt,
} from "./protocol/receipts.js";
import { Registry } from "./protocol/registry.js";
import {
  type Action,
  type Certificate,
  certificateCoder,
  type ChainGenesis,
  type Exit,
  exitCoder,
  type RecordGuard,
  type SignedOperation,
  WALLET_STATES,
  type WalletRecord,
  type WalletState,
} from "./protocol/schema.js";
import {
  checkBigint,
  decodeValue,
  normalizeAddress,
  normalizeToken,
  parseHex,
  PROTOCOL_VERSION,
} from "./protocol/values.js";
import { SigningTimes } from "./signing-times.js";
import {
  confirmStatuses,
  type QueriedStatus,
  readTransferStatus,
  type TransferQuery,
  type TransferStatus,
} from "./status.js";
import { type EpochDeposits, EpochReader, type SubscribeOptions } from "./streams.js";
import { SubmitQueue } from "./submit-queue.js";
import { readLocalTime, Verifier } from "./verifier.js";
import {
  decodeSignedOperation,
  encodeSignedOperation,
  generateTransferId,
  getSignerAddress,
  type Signer,
  signOperation,
} from "./wallet.js";

const DEFAULT_LIFETIME_MS = 300_000;
/** A chain extends a refusal by at most this. */
const MAX_REFUSAL_EXTENSION_MS = 300_000;
/** No later signing can avoid these. */
const CODES_OF_EVERY_SIGNING = ["INVALID_ADDRESS", "INVALID_SIGNATURE", "TRANSFER_ID_CONFLICT"];
/** For each chain. An operation's timeout starts only when it enters this window. */
const MAX_BATCH_OPERATIONS_IN_FLIGHT = 4000;
/** A wait at the server leaves a quarter of its attempt's time for the answer, and takes at most this. */
const MAX_WAIT_MS = 15_000;
/** A gateway gives a destination 3 s to tell an output's stage. */
const STATUS_TIMEOUT_MS = 4000;

export interface ClientOptions extends CallerOptions {
  /** The hash of the genesis. Get it from the operator, never from the server that it is to check. */
  networkId: string;
}

export interface SignOptions extends CallOptions {
  /** 32 hexadecimal digits. One id of one sender executes at most once. Default: random. */
  transferId?: string | undefined;
  /** How long the operation may execute, in checkpoint time. Default: 300,000. */
  lifetimeMs?: number | undefined;
  /** A payment then executes only while the sender's record at `key` has `runId`. */
  guard?: RecordGuard | undefined;
}

export interface ExitId {
  source: number;
  position: bigint;
}

export interface Balances {
  /** The certified height at which the balances held. */
  height: bigint;
  /** In request order, each wallet's nonzero balances by token id. */
  wallets: Map<string, bigint>[];
}

/** After the chain's latest committed epoch. */
export interface ChainRules {
  height: bigint;
  /** Of that epoch's header. The chain has yet to adopt any later change of the registry. */
  registryVersion: number;
  tokenAuthority: string;
  /** By token id. `available` is what the chain could withdraw at the header's timestamp. */
  outflowLimits: Map<string, { capacity: bigint; refillPerSecond: bigint; available: bigint }>;
}

export interface WalletStates {
  /** In request order. */
  states: WalletState[];
  /** If true, an unopened wallet receives neither local transfers nor returnable exits. */
  requiresOpenWallets: boolean;
}

export class Client {
  readonly #caller: Caller;
  readonly #verifier: Verifier;
  readonly #epochReader: EpochReader;
  readonly #destinationChecker: DestinationChecker;
  readonly #signingTimes = new SigningTimes();
  readonly #confirmationQueues = new Map<number, ConfirmationQueue>();
  readonly #submitQueues = new Map<Service, Map<number, SubmitQueue>>();
  readonly #creditQueues = new Map<Service, CreditQueue>();

  private constructor(caller: Caller, verifier: Verifier) {
    this.#caller = caller;
    this.#verifier = verifier;
    this.#epochReader = new EpochReader(caller, verifier);
    this.#destinationChecker = new DestinationChecker(caller, verifier);
  }

  /** Throws `WRONG_NETWORK` if the server that answers is not in `options.networkId`. */
  static async connect(options: ClientOptions & CallOptions): Promise<Client> {
    const { networkId, fetch } = options;
    const caller = new Caller(options, hex.encode(parseHex("networkId", networkId, 32)));
    return caller.call(async (service, signal) => {
      const requestedAt = readLocalTime();
      const info = await service
        .getNetworkInfo({ protocolVersion: PROTOCOL_VERSION }, { signal })
        .catch((error: unknown) => {
          // Connect wraps what `options.fetch` throws for another network's certificate.
          const cause = error instanceof Error ? error.cause : undefined;
          throw cause instanceof ButtonwoodError && cause.code === "WRONG_NETWORK" ? cause : error;
        });
      const verifier = new Verifier(new Registry(networkId, info.encodedGenesis), (registry) =>
        fetch?.followRegistry?.(registry),
      );
      verifier.acceptNetworkInfo(info, requestedAt);
      fetch?.followRegistry?.(verifier.registry);
      return new Client(caller, verifier);
    }, options);
  }

  /**
   * It advances whenever a response names a later version, and on `refreshRegistry`. After a recovery
   * that has lost some of its entries, it is another object.
   */
  get registry(): Registry {
    return this.#verifier.registry;
  }

  refreshRegistry(options: CallOptions = {}): Promise<void> {
    return this.#destinationChecker.fetchLatestRegistry(options);
  }

  /** Runs any call of the generated service with retries and failover, but without verification. */
  callUnverified<T>(attempt: Attempt<T>, options?: CallOptions): Promise<T> {
    return this.#caller.call(attempt, options);
  }

  #callVerified<Response, T>(
    request: Attempt<Response>,
    check: (registry: Registry, response: Response) => T,
    options: AttemptOptions | undefined,
  ): Promise<T> {
    return this.#caller.call(async (service, signal, timeoutMs) => {
      const response = await request(service, signal, timeoutMs);
      return this.#verifier.verify(service, (registry) => check(registry, response));
    }, options);
  }

  /**
   * Signs `action` for `chain`, and submits nothing. Keep the result until its outcome is known.
   * Throws if the destination of an automatic output would refuse it or does not answer, unless
   * `options.transferId` has executed. With that option the error is `retriable`, because an earlier
   * signing of the id may still execute.
   */
  async signAction(
    wallet: Signer | ExternalWallet,
    chain: number,
    action: Action,
    options: SignOptions = {},
  ): Promise<SignedOperation> {
    // The caller may reuse its objects before this call resumes.
    action = structuredClone(action);
    options = {
      transferId: options.transferId,
      lifetimeMs: options.lifetimeMs,
      guard: options.guard && { ...options.guard },
      signal: options.signal,
    };
    const { transferId = generateTransferId(), lifetimeMs = DEFAULT_LIFETIME_MS } = options;
    if (!Number.isSafeInteger(lifetimeMs) || lifetimeMs < 1) {
      const reason = `lifetimeMs is ${lifetimeMs}; expected a positive integer`;
      throw new ButtonwoodError("INVALID_ARGUMENT", reason);
    }
    parseHex("transferId", transferId, 16);
    const refusal = await this.#destinationChecker.findRefusal(chain, action, options);
    if (refusal && options.transferId === undefined) throw refusal;
    if (refusal && !(await this.#hasExecuted(wallet, chain, transferId, options))) {
      const reason = `${refusal.reason}; an earlier signing of this transferId may still execute`;
      throw new ButtonwoodError(refusal.code, reason, { retriable: true });
    }
    const validUntilMs = await this.#chooseValidUntilMs(transferId, options);
    const operation = {
      chain,
      transferId,
      validUntilMs,
      action,
      ...(options.guard && { guard: options.guard }),
    };
    return signOperation(this.registry.networkId, wallet, operation);
  }

  async #chooseValidUntilMs(transferId: string, options: SignOptions): Promise<bigint> {
    const { lifetimeMs = DEFAULT_LIFETIME_MS } = options;
    // Another client may have signed a given id, and a refusal covers only earlier times.
    const retriedAt = options.transferId === undefined ? undefined : readLocalTime();
    const timeMs =
      this.#verifier.findTimeMs(retriedAt) ??
      (await this.#caller
        .call((service) => this.#verifier.fetchTimeMs(service, retriedAt), options)
        .catch(throwAsRetriable));
    // With the time since the checkpoint added, a later process could choose an earlier time.
    const checkpointTimeMs =
      lifetimeMs >= DEFAULT_LIFETIME_MS ? this.#verifier.getCheckpointTimeMs() : undefined;
    const requestedMs = (checkpointTimeMs ?? timeMs) + BigInt(lifetimeMs);
    const validUntilMs = this.#signingTimes.chooseValidUntilMs(transferId, requestedMs);
    if (retriedAt) this.#signingTimes.recordRetryTime(validUntilMs, lifetimeMs);
    return validUntilMs;
  }

  /**
   * Returns the time up to which the refusal of a signing must cover its transfer id. If this client
   * chose `validUntilMs`, another may have signed the id earlier, but from a later checkpoint.
   */
  async #chooseRefuseUntilMs(service: Service, validUntilMs: bigint): Promise<bigint> {
    const lifetimeMs = this.#signingTimes.findRetryLifetimeMs(validUntilMs);
    if (lifetimeMs === undefined) return validUntilMs;
    const timeMs = await this.#verifier
      .fetchTimeMs(service, readLocalTime(), 0)
      .catch((error: unknown) => throwAsRetriable(classifyAttemptError(error, "the server")));
    const latestMs = (this.#verifier.getCheckpointTimeMs() ?? timeMs) + BigInt(lifetimeMs);
    const extensionMs = Math.min(Number(latestMs - validUntilMs), MAX_REFUSAL_EXTENSION_MS);
    return validUntilMs + BigInt(Math.max(extensionMs, 0));
  }

  /** Asks only `source`, so that no destination can influence the result. */
  async #hasExecuted(
    wallet: Signer | ExternalWallet,
    source: number,
    transferId: string,
    options: CallOptions,
  ): Promise<boolean> {
    const request = { source, sender: getSignerAddress(wallet), transferId };
    const { encoded } = await this.#caller
      .call((service, signal) => service.getReceipt(request, { signal }), options)
      .catch(throwAsRetriable);
    return encoded.length > 0;
  }

  /**
   * Returns the verified receipt once the operation's epoch is certified. Every attempt sends the
   * same bytes. Concurrent calls share requests. After an error that is not retriable, this
   * signing never executes: its chain has signed that error, or the operation cannot be encoded. If
   * this client signed it with a given id, nor does an earlier signing of that id with its lifetime.
   */
  async submit(signed: SignedOperation, options?: CallOptions): Promise<OperationReceipt> {
    return this.#submitEncoded(encodeSignedOperation(signed), options);
  }

  /**
   * `submit` for a transfer id that may have other signings. If a later signing could avoid the final
   * error, `wallet` signs once more, with the default lifetime. So the error is not that of an
   * earlier refusal, and it holds for every earlier signing with at most that lifetime.
   */
  async submitWithRenewal(
    wallet: Signer | ExternalWallet,
    signed: SignedOperation,
    options?: CallOptions,
  ): Promise<OperationReceipt> {
    const encoded = encodeSignedOperation(signed);
    if (getSignerAddress(wallet) !== computeAddress(signed.signer)) {
      throw new ButtonwoodError("INVALID_ARGUMENT", "wallet is not the operation's signer");
    }
    try {
      return await this.#submitEncoded(encoded, options);
    } catch (error) {
      const isFinal = error instanceof ButtonwoodError && !error.retriable;
      if (!isFinal || CODES_OF_EVERY_SIGNING.includes(error.code)) throw error;
    }
    // Another client may have read a later checkpoint, but none after the one that is read now.
    this.#verifier.discardClockReading();
    const { operation } = decodeSignedOperation(encoded);
    const { transferId } = operation;
    const validUntilMs = await this.#chooseValidUntilMs(transferId, {
      ...options,
      transferId,
    }).catch(throwAsRetriable);
    const { networkId } = this.registry;
    return this.submit(
      await signOperation(networkId, wallet, { ...operation, validUntilMs }),
      options,
    );
  }

  /** Takes bytes, which the caller cannot change during the call. */
  async #submitEncoded(encoded: Uint8Array, options?: CallOptions): Promise<OperationReceipt> {
    const signed = decodeSignedOperation(encoded);
    const submitOnce: Attempt<OperationReceipt> = async (service, signal, timeoutMs) => {
      const queue = this.#getSubmitQueue(service, signed.operation.chain);
      const result = await queue.submit(encoded, timeoutMs, signal);
      if (result?.error) throw readErrorMessage(result.error);
      checkProof(result?.receipt !== undefined, "the result has neither a receipt nor an error");
      // A copy, so that a stored receipt does not keep its whole response in memory.
      const receipt = result.receipt.encoded.slice();
      return this.#verifier.verify(service, (registry) =>
        verifyOperationReceipt(registry, receipt, signed),
      );
    };
    let refuseUntilMs: bigint | undefined;
    const { chain, transferId, validUntilMs } = signed.operation;
    let outcome = await this.#caller.call(
      (service, signal, timeoutMs) =>
        submitOnce(service, signal, timeoutMs).catch((error: unknown) => {
          const classified = classifyAttemptError(error, "the server");
          if (classified.retriable) throw error;
          return classified;
        }),
      options,
    );
    if (outcome instanceof ButtonwoodError) {
      // After a server has reported a final error, each attempt asks for the chain's signature.
      const reported = outcome;
      const confirm = () =>
        this.#caller.call(async (service, signal) => {
          refuseUntilMs ??= await this.#chooseRefuseUntilMs(service, validUntilMs);
          const request = { encoded, refuseUntilMs };
          return fetchOutcome(service, this.#verifier, request, reported, signal);
        }, options);
      const queue = this.#confirmationQueues.get(chain) ?? new ConfirmationQueue();
      this.#confirmationQueues.set(chain, queue);
      outcome = await queue.runConfirmation(confirm, options?.signal);
    }
    if (outcome instanceof ButtonwoodError) {
      // Checkpoint time may have stepped forward since the operation was signed.
      if (outcome.code === "EXPIRED") this.#verifier.discardClockReading();
      if (refuseUntilMs !== undefined && refuseUntilMs > validUntilMs) {
        // From a cached checkpoint, two clients could keep refusing each other's retries.
        this.#verifier.discardClockReading();
        this.#signingTimes.chooseValidUntilMs(transferId, refuseUntilMs);
      }
      this.#signingTimes.observeRefusal(transferId, outcome.reason);
      throw outcome;
    }
    const { timeMs } = outcome.certificate.inclusion.checkpoint.checkpoint;
    this.#verifier.observeCheckpointTime(timeMs);
    return outcome;
  }

  #getSubmitQueue(service: Service, chain: number): SubmitQueue {
    const queues = this.#submitQueues.get(service) ?? new Map<number, SubmitQueue>();
    const queue = queues.get(chain) ?? new SubmitQueue(service);
    this.#submitQueues.set(service, queues.set(chain, queue));
    return queue;
  }

  /**
   * Submits any number of operations, and returns a receipt or an error for each, in order. They may
   * execute in any order. Every receipt verifies with `registry` as it is when the call returns.
   */
  async submitBatch(
    operations: SignedOperation[],
    options?: CallOptions,
  ): Promise<(OperationReceipt | ButtonwoodError)[]> {
    const results = new Array<OperationReceipt | ButtonwoodError>(operations.length);
    const entriesByChain = new Map<number, [number, Uint8Array][]>();
    for (const [index, signed] of operations.entries()) {
      const { chain } = signed.operation;
      const entries = entriesByChain.get(chain) ?? [];
      entriesByChain.set(chain, entries);
      try {
        entries.push([index, encodeSignedOperation(signed)]);
      } catch (error) {
        results[index] = requireSdkError(error);
      }
    }
    const submitEntries = async (entries: Iterable<[number, Uint8Array]>) => {
      for (const [index, encoded] of entries) {
        results[index] = await this.#submitEncoded(encoded, options).catch(requireSdkError);
      }
    };
    let pendingLists = [...entriesByChain.values()];
    while (pendingLists.some((entries) => entries.length > 0)) {
      const { registry } = this;
      const { version } = registry;
      const workers = pendingLists.flatMap((entries) => {
        const sharedIterator = entries.values();
        const length = Math.min(entries.length, MAX_BATCH_OPERATIONS_IN_FLIGHT);
        return Array.from({ length }, () => submitEntries(sharedIterator));
      });
      await Promise.all(workers);
      if (this.registry === registry && registry.version === version) break;
      pendingLists = [...entriesByChain.values()].map((entries) =>
        entries.filter(([index]) => predatesRotation(this.registry, results[index])),
      );
    }
    return results;
  }

  /** Reads up to 16 records of `wallet`, all in the latest committed epoch. No proof covers them. */
  getRecords(
    chain: number,
    wallet: string,
    keys: string[],
    options?: CallOptions,
  ): Promise<(WalletRecord | undefined)[]> {
    const request = { chain, wallet, keys: [...keys] };
    return this.#caller.call(async (service, signal) => {
      const { results } = await service.getRecords(request, { signal });
      checkProof(results.length === request.keys.length, "expected one result for each key");
      return results.map(({ record }) => record && { runId: record.runId, value: record.value });
    }, options);
  }

  /** Reads a chain's token authority and outflow limits. No proof covers them. */
  getChainRules(chain: number, options?: CallOptions): Promise<ChainRules> {
    return this.#caller.call(async (service, signal) => {
      const response = await service.getChainRules({ chain }, { signal });
      const { height, registryVersion, tokenAuthority } = response;
      checkProof(
        height !== undefined && registryVersion !== undefined,
        "expected a height and a registry version",
      );
      const outflowLimits = new Map(
        response.outflowLimits.map(({ token, capacity, refillPerSecond, available }) => [
          token,
          {
            capacity: readAmount(capacity),
            refillPerSecond: readAmount(refillPerSecond),
            available: readAmount(available),
          },
        ]),
      );
      return { height, registryVersion, tokenAuthority, outflowLimits };
    }, options);
  }

  /** Reads the states of up to 1,000 wallets in the latest committed epoch. No proof covers them. */
  getWalletStates(chain: number, wallets: string[], options?: CallOptions): Promise<WalletStates> {
    const request = { chain, wallets: [...wallets] };
    return this.#caller.call(async (service, signal) => {
      const response = await service.getWalletStates(request, { signal });
      const { requiresOpenWallets } = response;
      const states = response.states.map((state) => WALLET_STATES[state - 1]);
      checkProof(
        requiresOpenWallets !== undefined &&
          states.length === request.wallets.length &&
          states.every((state) => state !== undefined),
        "expected requiresOpenWallets and one known state for each wallet",
      );
      return { states, requiresOpenWallets };
    }, options);
  }

  async getTransferStatus(query: TransferQuery, options?: CallOptions): Promise<TransferStatus> {
    const request = normalizeQuery(query);
    return this.#caller.call(async (service, signal) => {
      const response = await service.getTransferStatus(request, { signal });
      const status = await readTransferStatus(service, this.#verifier, request, response);
      await confirmStatuses(service, this.#verifier, [{ query: request, status }], signal);
      return status;
    }, options);
  }

  /**
   * Returns the status of up to 1,000 transfers, once none of their outputs waits for automatic
   * delivery, or after 15 s. An error in the list is that of reading the source, and is not retried.
   */
  async waitForTransfers(
    queries: TransferQuery[],
    options?: CallOptions,
  ): Promise<(TransferStatus | ButtonwoodError)[]> {
    const transfers = queries.map(normalizeQuery);
    return this.#caller.call(async (service, signal, attemptMs) => {
      const request = { transfers, timeoutMs: computeWaitMs(attemptMs), encodedOnly: true };
      const { results } = await service.waitForSettlement(request, { signal });
      const statuses: (TransferStatus | ButtonwoodError)[] = [];
      const unconfirmed: QueriedStatus[] = [];
      for (const [index, query] of transfers.entries()) {
        const { status: response, error } = results[index] ?? {};
        if (error) {
          statuses.push(readErrorMessage(error));
          continue;
        }
        checkProof(response !== undefined, `transfer ${index} has neither a status nor an error`);
        const status = await readTransferStatus(service, this.#verifier, query, response);
        statuses.push(status);
        unconfirmed.push({ query, status });
      }
      await confirmStatuses(service, this.#verifier, unconfirmed, signal);
      return statuses;
    }, options);
  }

  /**
   * Waits until every exit of `receipt` is credited, and returns the credits in output order. It
   * claims nothing itself. At the timeout it fails with `NOT_CERTIFIED` and what the transfer awaits.
   * The sender is debited, so every error is `retriable` but `TRANSFER_RETURNED`, which has the receipt
   * of one output and says nothing about the others. Concurrent waits share requests.
   */
  async waitForSettlement(
    { exits }: OperationReceipt,
    options?: CallOptions,
  ): Promise<ClaimReceipt[]> {
    const [firstExit] = exits;
    if (!firstExit) return [];
    const encodedExits = exits.map((exit) => exitCoder.encode(exit));
    let explanation: Promise<string> | undefined;
    const outcomes = await this.#callVerified(
      async (service, signal, attemptMs) => {
        const queue = this.#creditQueues.get(service) ?? new CreditQueue(service);
        this.#creditQueues.set(service, queue);
        const waitMs = computeWaitMs(attemptMs);
        try {
          return await Promise.all(queue.waitForCredits(encodedExits, waitMs, signal));
        } catch (error) {
          const isTimeout = error instanceof ButtonwoodError && error.code === "NOT_CERTIFIED";
          // The status is read once, and only when the call is about to end.
          if (!isTimeout || waitMs === MAX_WAIT_MS) throw error;
          explanation ??= explainWait(service, firstExit, signal);
          throw new ButtonwoodError(error.code, await explanation, { retriable: true });
        }
      },
      (registry, unverified) =>
        encodedExits.map((exit, index) => {
          const outcome = unverified[index];
          return outcome?.isReturned
            ? verifyReturnOfExit(registry, outcome.encoded, exitCoder.decode(exit))
            : verifyCreditOfExit(registry, outcome?.encoded, exit);
        }),
      { signal: options?.signal, isLongPoll: true },
    ).catch(throwAsRetriable);
    return outcomes.map(requireCredit);
  }

  /**
   * Credits an exit on its destination. It needs no key, and a repeat gets the first receipt. Throws
   * `TRANSFER_RETURNED` if the destination returns the exit, or has returned it.
   */
  async claimExit({ source, position }: ExitId, options?: CallOptions): Promise<ClaimReceipt> {
    checkBigint("position", position);
    const outcome = await this.#callVerified(
      async (service, signal) => {
        const { proof } = await service.getClaimProof({ source, position }, { signal });
        const { results } = await service.claim({ proof, encodedOnly: true }, { signal });
        const { error, receipt } = results[0] ?? {};
        if (error?.returnReceipt.length === 0) throw readErrorMessage(error);
        return { encoded: error ? error.returnReceipt : receipt?.encoded, isReturned: !!error };
      },
      (registry, { encoded, isReturned }) => {
        const verify = isReturned ? verifyReturnReceipt : verifyClaimReceipt;
        const receipt = verifyReceiptOf(registry, { source, position }, encoded, verify);
        // The source credits a refund under the position of the exit that it refunds.
        checkProof(receipt.exit.destination !== source, "the credit is that of the exit's refund");
        return receipt;
      },
      options,
    );
    return requireCredit(outcome);
  }

  /** Returns the receipt if the exit is credited on `destination`. */
  async getClaim(
    { source, position, destination }: ExitId & { destination: number },
    options?: CallOptions,
  ): Promise<ClaimReceipt | undefined> {
    checkBigint("position", position);
    return this.#callVerified(
      (service, signal) => service.isClaimed({ source, position, destination }, { signal }),
      (registry, { claimed, receipt }) => {
        if (claimed === false) return undefined;
        const encoded = receipt?.encoded;
        const credit = verifyReceiptOf(registry, { source, position }, encoded, verifyClaimReceipt);
        checkProof(credit.exit.destination === destination, `the credit is not on ${destination}`);
        return credit;
      },
      options,
    );
  }

  /** Reads up to 10,000 wallets at one certified height. The result is the server's word. */
  getBalances(chain: number, wallets: string[], options?: CallOptions): Promise<Balances> {
    return this.#readBalances({ chain, wallets: [...wallets] }, options);
  }

  /** `getBalances` with a verified signature of the chain on this call's answer. */
  getSignedBalances(chain: number, wallets: string[], options?: CallOptions): Promise<Balances> {
    const answerNonce = generateAnswerNonce();
    return this.#readBalances({ chain, wallets: [...wallets], answerNonce }, options);
  }

  #readBalances(
    request: { chain: number; wallets: string[]; token?: string; answerNonce?: string },
    options?: CallOptions,
  ): Promise<Balances> {
    const { chain, wallets, token, answerNonce } = request;
    return this.#caller.call(async (service, signal) => {
      const response = await service.getBalances(request, { signal });
      checkProof(
        response.height !== undefined && response.wallets.length === wallets.length,
        `expected a height and the balances of ${wallets.length} wallets`,
      );
      const { height, encodedSignature } = response;
      const balances = response.wallets.map(({ balances }) =>
        balances.map(({ token, amount }) => ({ token, amount: readAmount(amount) })),
      );
      if (answerNonce !== undefined) {
        const answer = { kind: "balances", wallets, token, height, balances } as const;
        await this.#verifier.verify(service, (registry) => {
          verifyAnswer(registry, { chain, answerNonce }, answer, encodedSignature);
        });
      }
      return {
        height,
        wallets: balances.map((list) => new Map(list.map(({ token, amount }) => [token, amount]))),
      };
    }, options);
  }

  async getBalance(
    chain: number,
    wallet: string,
    token: string,
    options?: CallOptions,
  ): Promise<bigint> {
    const tokenId = normalizeToken(token);
    const { wallets } = await this.#readBalances(
      { chain, wallets: [wallet], token: tokenId },
      options,
    );
    return wallets[0]?.get(tokenId) ?? 0n;
  }

  /** Yields a wallet's nonzero balances in token order, however many. No proof covers them. */
  listBalances(
    query: listings.BalanceQuery,
    options?: CallOptions,
  ): AsyncGenerator<listings.TokenBalance, void> {
    const fetchPage = listings.createBalanceFetcher(query);
    return listings.iteratePages(this.#caller, fetchPage, query.pageToken, options);
  }

  /** Yields a wallet's entries on one chain. No proof covers them: credit only `subscribeDeposits`. */
  listHistory(
    query: listings.HistoryQuery,
    options?: CallOptions,
  ): AsyncGenerator<listings.HistoryEntry, void> {
    const fetchPage = listings.createHistoryFetcher(query);
    return listings.iteratePages(this.#caller, fetchPage, query.pageToken, options);
  }

  /** Returns the balances of a wallet or a chain in a period, once that is complete. No proof covers it. */
  getStatement(query: StatementQuery, options?: CallOptions): Promise<Statement> {
    return fetchStatement(this.#caller, query, options);
  }

  /** Yields the unclaimed exits that a wallet has sent or is owed. No proof covers them. */
  listUnclaimedTransfers(
    query: listings.UnclaimedQuery,
    options?: listings.SearchOptions,
  ): AsyncGenerator<listings.UnclaimedTransfer, void> {
    const fetchPage = listings.createUnclaimedFetcher(query);
    return listings.iteratePages(this.#caller, fetchPage, query.pageToken, options);
  }

  /** Yields every sender of a transfer id. Senders choose their ids, so there may be several. */
  findTransfers(
    query: listings.TransferIdQuery,
    options?: listings.SearchOptions,
  ): AsyncGenerator<listings.TransferMatch, void> {
    const fetchPage = listings.createMatchFetcher(query);
    return listings.iteratePages(this.#caller, fetchPage, query.pageToken, options);
  }

  /** Returns the certificate at `height`, by default the latest that the server reports. */
  async getCertificate(
    chain: number,
    height?: bigint,
    options?: CallOptions,
  ): Promise<Certificate> {
    checkBigint("height", height ?? 0n);
    // A paused chain would wait for the certificate of an epoch that the aggregator refuses.
    let isStopped = this.registry.isChainPaused(chain);
    return this.#callVerified(
      async (service, signal) => {
        const header =
          height === undefined && isStopped
            ? await this.#verifier.fetchCertifiedHeader(service, chain, { signal })
            : undefined;
        const request = { chain, height: header && header.height > 0n ? header.height : height };
        const response = await service
          .getCertificate(request, { signal })
          .catch((error: unknown) => {
            // The registry may predate the pause.
            isStopped ||= classifyAttemptError(error, "the server").code === "CHAIN_STOPPED";
            throw error;
          });
        return { encoded: response.encoded, expectedHeight: request.height };
      },
      (registry, { encoded, expectedHeight }) => {
        const certificate = decodeValue(certificateCoder, encoded);
        const { header } = certificate;
        checkProof(
          header.chain === chain && header.height === (expectedHeight ?? header.height),
          `the certificate is of epoch ${header.height} of chain ${header.chain}`,
        );
        registry.verifyCertificate(certificate);
        return certificate;
      },
      options,
    );
  }

  getChainGenesis(chain: number, options?: CallOptions): Promise<ChainGenesis> {
    return this.#epochReader.getChainGenesis(chain, options);
  }

  /** Yields every certified epoch from `fromHeight` (at least 1) once and in order. */
  subscribeTransfers(
    kind: TransferKind,
    options: SubscribeOptions,
  ): AsyncGenerator<EpochTransfers, void> {
    return this.#epochReader.readTransfers(kind, copySubscribeOptions(options));
  }

  /**
   * Yields every epoch from `fromHeight` once and in order, with every increase of any wallet's
   * balance in it. Height 0 holds the genesis allocations.
   */
  subscribeDeposits(options: SubscribeOptions): AsyncGenerator<EpochDeposits, void> {
    return this.#epochReader.readDeposits(copySubscribeOptions(options));
  }
}

function normalizeQuery({
  source,
  sender,
  transferId,
  validUntilMs,
}: TransferQuery): TransferQuery & { protocolVersion: number } {
  return {
    protocolVersion: PROTOCOL_VERSION,
    source,
    validUntilMs,
    sender: normalizeAddress(sender),
    transferId: transferId.trim().toLowerCase(),
  };
}

function computeWaitMs(attemptMs: number): number {
  return Math.max(0, Math.min(MAX_WAIT_MS, Math.floor((attemptMs * 3) / 4)));
}

/** Says what the transfer of `exit` waits for, as far as the server tells. */
async function explainWait(service: Service, exit: Exit, signal: AbortSignal): Promise<string> {
  const { sender, transferId } = exit.payment;
  const request = {
    ...normalizeQuery({ source: exit.source, sender, transferId }),
    allowPartial: true,
  };
  const status = await service
    .getTransferStatus(request, { signal, timeoutMs: STATUS_TIMEOUT_MS })
    .catch(() => undefined);
  const subject = status?.waitingFor ? WaitingFor[status.waitingFor] : "a certified credit";
  return `transfer ${transferId} waits for ${subject}`;
}

/** Returns whether `result` is a receipt that needs a proof for a key that `registry` has retired. */
function predatesRotation(
  registry: Registry,
  result?: OperationReceipt | ButtonwoodError,
): boolean {
  if (!result || result instanceof ButtonwoodError) return false;
  try {
    registry.verifyReceiptCertificate(result.encoded);
    return false;
  } catch {
    return true;
  }
}

function requireCredit(outcome: ClaimReceipt | ReturnReceipt): ClaimReceipt {
  if ("reason" in outcome) throw createReturnedError(outcome);
  return outcome;
}

function verifyReceiptOf(
  registry: Registry,
  { source, position }: ExitId,
  encoded: Uint8Array | undefined,
  verify: typeof verifyClaimReceipt,
): ClaimReceipt {
  checkProof(encoded !== undefined, "the claim receipt is missing");
  const receipt = verify(registry, encoded);
  checkProof(
    receipt.exit.source === source && receipt.exit.position === position,
    `the claim receipt is not for position ${position} of chain ${source}`,
  );
  return receipt;
}

/** Reads each field by name, because a spread would drop a class's getters. */
function copySubscribeOptions(options: SubscribeOptions): SubscribeOptions {
  const { chain, fromHeight, previousHash, isNewReader, signal } = options;
  return { chain, fromHeight, previousHash, isNewReader, signal };
}
