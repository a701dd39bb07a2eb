// Verified streams of a chain's epochs that resume by themselves: exits, credits and deposits.

import { equalBytes } from "@noble/curves/utils.js";
import { concatBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import type { Caller, CallOptions, Service } from "./caller.js";
import { ButtonwoodError, checkProof, createUnavailableError } from "./error.js";
import type { SubscribeResponse } from "./proto.js";
import { computeAddress, hashHeader } from "./protocol/hashes.js";
import {
  type EpochTransfers,
  hasOperations,
  type TransferKind,
  verifyEpochOperations,
  verifyEpochTransfers,
} from "./protocol/receipts.js";
import {
  certificateCoder,
  certifiedEpochCoder,
  type ChainGenesis,
  type EpochHeader,
  type SignedOperation,
} from "./protocol/schema.js";
import type { OptionalReference, PaymentTerms } from "./protocol/payment-flags.js";
import { checkBigint, decodeValue, parseHex, PROTOCOL_VERSION } from "./protocol/values.js";
import type { Verifier } from "./verifier.js";

const MAX_GENESIS_BYTES = 2 ** 30;
/** The latest certificate of a paused chain may never arrive. */
const CURSOR_CHECK_TIMEOUT_MS = 5000;

export interface SubscribeOptions extends CallOptions {
  chain: number;
  fromHeight: bigint;
  /** The `headerHash` of the epoch before `fromHeight`. Another one throws `HISTORY_CHANGED`. */
  previousHash?: string | undefined;
  /**
   * The reader holds nothing of the epochs below `fromHeight`. After a change of the aggregator's
   * key, a later height than 1 needs this or `previousHash`.
   */
  isNewReader?: boolean | undefined;
}

/** One increase of a wallet's balance. */
export type Deposit = {
  /** `chain:height:index`. It is unique in the network, and the same on every replay. */
  id: string;
  recipient: string;
  token: string;
  amount: bigint;
} & OptionalReference &
  DepositOrigin;

type DepositOrigin =
  | { kind: "genesis" }
  | {
      kind: "credit";
      sender: string;
      transferId: string;
      source: number;
      position: bigint;
      /** Present if it gives the recipient's own payment back. Then `sender` is the zero address. */
      returnOf?: PaymentTerms["returnOf"];
    }
  | { kind: "transfer" | "issue"; sender: string; transferId: string };

/** All deposits of one epoch, in execution order. Height 0 is the chain's genesis. */
export interface EpochDeposits {
  height: bigint;
  deposits: Deposit[];
  /** Store it with `height`, and resume with it as `previousHash`. Height 0 has none. */
  headerHash?: string;
}

interface Subscription {
  service: Service;
  responses: AsyncIterator<SubscribeResponse>;
  controller: AbortController;
}

/** The last epoch that was read. */
interface Cursor {
  height: bigint;
  hash: Uint8Array | undefined;
}

export class EpochReader {
  readonly #caller: Caller;
  readonly #verifier: Verifier;

  constructor(caller: Caller, verifier: Verifier) {
    this.#caller = caller;
    this.#verifier = verifier;
  }

  /** Yields the verified epochs of each response, consecutive from `fromHeight`. */
  async *readPages(
    kind: TransferKind,
    options: SubscribeOptions,
  ): AsyncGenerator<EpochTransfers[]> {
    const { chain } = options;
    checkBigint("fromHeight", options.fromHeight);
    let previous: EpochHeader | undefined;
    const { previousHash } = options;
    const firstHash =
      previousHash === undefined ? undefined : parseHex("previousHash", previousHash, 32);
    let subscription: Subscription | undefined;
    const getCursor = (): Cursor =>
      previous
        ? { height: previous.height, hash: hashHeader(previous) }
        : { height: options.fromHeight - 1n, hash: firstHash };
    const receivePage = async (service: Service, signal: AbortSignal) => {
      const cursor = getCursor();
      const fromHeight = cursor.height + 1n;
      if (subscription?.service !== service || subscription.controller.signal.aborted) {
        subscription?.controller.abort();
        subscription = openSubscription(service, kind, chain, fromHeight);
      }
      const { responses, controller } = subscription;
      signal.addEventListener("abort", () => {
        controller.abort();
      });
      try {
        const response = await responses.next();
        if (response.done) throw createUnavailableError("the subscription ended");
        const page = await this.#verifier.verify(service, (registry) =>
          response.value.epochs.map(({ encoded }) => verifyEpochTransfers(registry, kind, encoded)),
        );
        checkConsecutive(page, chain, fromHeight, cursor.hash);
        return page;
      } catch (error) {
        controller.abort();
        throw error;
      }
    };
    try {
      for (;;) {
        const page = await this.#caller.call(receivePage, { ...options, isDownload: true });
        if (!previous && !firstHash && subscription)
          await this.#checkUnhashedStart(subscription.service, page, options);
        if (page.length === 0 && subscription)
          await this.#checkCursor(subscription.service, getCursor(), options);
        previous = page.at(-1)?.certificate.header ?? previous;
        yield page;
      }
    } finally {
      subscription?.controller.abort();
    }
  }

  /**
   * Without the hash of the epoch before `fromHeight`, only a certificate under the aggregator's
   * first key shows that no recovery has replaced that epoch, because each recovery installs a key.
   */
  async #checkUnhashedStart(
    service: Service,
    page: EpochTransfers[],
    options: SubscribeOptions,
  ): Promise<void> {
    const { chain, fromHeight, isNewReader } = options;
    if (isNewReader || fromHeight <= 1n || !this.#verifier.registry.hasRetiredAggregatorKey) return;
    const latest = page[0]?.certificate.header ?? (await this.#fetchLatestHeader(service, options));
    // A failed read decides nothing: the next response repeats this check.
    if (latest?.chain !== chain) return;
    const height = fromHeight - 1n;
    const isOriginal =
      latest.height >= height &&
      (await this.#caller.call(async (service, signal) => {
        const { encoded } = await service.getCertificate({ chain, height }, { signal });
        const { header, inclusion } = await this.#verifyCertificate(service, encoded);
        checkProof(
          header.chain === chain && header.height === height,
          `the certificate is not for height ${height} of chain ${chain}`,
        );
        const { sequence } = inclusion.checkpoint.checkpoint;
        return this.#verifier.registry.isUnderFirstAggregatorKey(sequence);
      }, options));
    if (isOriginal) return;
    const reason = `the aggregator's key has changed, so a recovery may have replaced the epochs of chain ${chain} below height ${fromHeight}; pass previousHash, or isNewReader if none of them was read`;
    throw new ButtonwoodError("HISTORY_CHANGED", reason);
  }

  /**
   * After a recovery, a subscription gets only heartbeats until the chain passes `cursor` again. A
   * failed read decides nothing: the next heartbeat repeats it.
   */
  async #checkCursor(
    service: Service,
    { height, hash }: Cursor,
    options: SubscribeOptions,
  ): Promise<void> {
    if (!hash) return;
    const { chain } = options;
    const latest = await this.#fetchLatestHeader(service, options);
    if (latest?.chain !== chain || latest.height > height) return;
    // Each recovery retires a key. Without one, a lower certificate is merely outdated.
    const isDiscarded =
      latest.height < height
        ? this.#verifier.registry.hasRetiredAggregatorKey
        : !equalBytes(hashHeader(latest), hash);
    if (!isDiscarded) return;
    const reason = `chain ${chain} is at height ${latest.height}, and lacks the epoch ${height} that was read before; a recovery may have discarded that one`;
    throw new ButtonwoodError("HISTORY_CHANGED", reason);
  }

  /** Returns `undefined` if it cannot be read. */
  #fetchLatestHeader(
    service: Service,
    { chain, signal }: SubscribeOptions,
  ): Promise<EpochHeader | undefined> {
    const options = { timeoutMs: CURSOR_CHECK_TIMEOUT_MS, ...(signal && { signal }) };
    return service
      .getCertificate({ chain }, options)
      .then(async ({ encoded }) => (await this.#verifyCertificate(service, encoded)).header)
      .catch(() => this.#verifier.fetchCertifiedHeader(service, chain, options))
      .catch(() => undefined);
  }

  #verifyCertificate(service: Service, encoded: Uint8Array) {
    return this.#verifier.verify(service, (registry) => {
      const certificate = decodeValue(certificateCoder, encoded);
      registry.verifyCertificate(certificate);
      return certificate;
    });
  }

  async *readTransfers(
    kind: TransferKind,
    options: SubscribeOptions,
  ): AsyncGenerator<EpochTransfers, void> {
    for await (const page of this.readPages(kind, options)) yield* page;
  }

  async *readDeposits(options: SubscribeOptions): AsyncGenerator<EpochDeposits, void> {
    const { chain } = options;
    let { fromHeight } = options;
    if (fromHeight === 0n) {
      const { allocations } = await this.getChainGenesis(chain, options);
      const deposits = allocations.map(({ wallet, token, amount }) => {
        return { kind: "genesis", recipient: wallet, token, amount } as const;
      });
      yield numberDeposits(chain, 0n, deposits);
      fromHeight = 1n;
    }
    for await (const page of this.readPages("credits", { ...options, fromHeight })) {
      const headers = page.map(({ certificate }) => certificate.header);
      const endIndex = headers.findLastIndex(hasOperations) + 1;
      // The operations of the epochs from the current one on, as far as they are fetched.
      let operationLists: SignedOperation[][] = [];
      for (const [index, { certificate, transfers }] of page.entries()) {
        if (operationLists.length === 0 && hasOperations(certificate.header)) {
          operationLists = await this.#readOperations(headers.slice(index, endIndex), options);
        }
        const credits = transfers.map(({ source, position, payment }) => {
          const { sender, recipient, token, amount, transferId, reference, returnOf } = payment;
          const origin = { kind: "credit", sender, transferId, source, position } as const;
          const optionalFields = { ...(reference && { reference }), ...(returnOf && { returnOf }) };
          return { ...origin, recipient, token, amount, ...optionalFields };
        });
        const localDeposits = (operationLists.shift() ?? []).flatMap(listLocalDeposits);
        const epoch = numberDeposits(chain, certificate.header.height, [
          ...credits,
          ...localDeposits,
        ]);
        yield { ...epoch, headerHash: hex.encode(hashHeader(certificate.header)) };
      }
    }
  }

  /** Returns the verified operations of one or more of the first of the consecutive `headers`. */
  #readOperations(headers: EpochHeader[], options: SubscribeOptions): Promise<SignedOperation[][]> {
    const fromHeight = headers[0]?.height;
    const request = {
      chain: options.chain,
      fromHeight,
      maxCount: headers.length,
      protocolVersion: PROTOCOL_VERSION,
    };
    return this.#caller.call(
      async (service, signal) => {
        const { epochs } = await service.readEpochs(request, { signal });
        checkProof(epochs.length > 0, "ReadEpochs returned no epochs");
        return epochs.map(({ encoded }, index) => {
          const header = headers[index];
          checkProof(header !== undefined, `ReadEpochs returned over ${headers.length} epochs`);
          const { operations } = decodeValue(certifiedEpochCoder, encoded);
          verifyEpochOperations(header, operations);
          return operations;
        });
      },
      { ...options, isDownload: true },
    );
  }

  getChainGenesis(chain: number, options?: CallOptions): Promise<ChainGenesis> {
    return this.#caller.call(
      async (service, signal) => {
        const chunks = [];
        let byteCount = 0;
        for (let chunkCount = 1; chunks.length < chunkCount;) {
          const chunkIndex: number = chunks.length;
          const response = await service.getChainGenesis({ chain, chunkIndex }, { signal });
          chunks.push(response.chunk);
          chunkCount = response.chunkCount ?? 0;
          byteCount += response.chunk.length;
          checkProof(
            byteCount <= MAX_GENESIS_BYTES,
            `the genesis exceeds ${MAX_GENESIS_BYTES} bytes`,
          );
        }
        const encoded = concatBytes(...chunks);
        return this.#verifier.verify(service, (registry) =>
          registry.verifyChainGenesis(chain, encoded),
        );
      },
      { signal: options?.signal, isDownload: true },
    );
  }
}

function openSubscription(
  service: Service,
  kind: TransferKind,
  chain: number,
  fromHeight: bigint,
): Subscription {
  const controller = new AbortController();
  const subscribe = kind === "exits" ? service.subscribeExits : service.subscribeCredits;
  const stream = subscribe({ chain, fromHeight, encodedOnly: true }, { signal: controller.signal });
  return { service, responses: stream[Symbol.asyncIterator](), controller };
}

function checkConsecutive(
  page: EpochTransfers[],
  chain: number,
  fromHeight: bigint,
  previousHash: Uint8Array | undefined,
): void {
  for (const [index, { certificate }] of page.entries()) {
    const { header } = certificate;
    const height = fromHeight + BigInt(index);
    checkProof(
      header.chain === chain && header.height === height,
      `expected the next epoch, ${height} of chain ${chain}; found ${header.height} of chain ${header.chain}`,
    );
    if (previousHash && !equalBytes(header.previousHash, previousHash)) {
      const reason = `certified epoch ${height} of chain ${chain} does not extend the one that was read before; a recovery may have discarded that one`;
      throw new ButtonwoodError("HISTORY_CHANGED", reason);
    }
    previousHash = hashHeader(header);
  }
}

type UnnumberedDeposit = Pick<Deposit, "recipient" | "token" | "amount" | "reference"> &
  DepositOrigin;

function listLocalDeposits({ signer, operation }: SignedOperation): UnnumberedDeposit[] {
  const { chain, transferId, action } = operation;
  if (action.kind !== "transfer" && action.kind !== "issue") return [];
  const origin = { sender: computeAddress(signer), transferId };
  if (action.kind === "transfer") return [{ ...action, ...origin }];
  const { index, amount } = action.operation;
  if (amount === 0n) return [];
  const token = `${chain}:${index}`;
  return [{ kind: "issue", ...origin, recipient: action.recipient, token, amount }];
}

function numberDeposits(
  chain: number,
  height: bigint,
  deposits: UnnumberedDeposit[],
): EpochDeposits {
  const prefix = `${chain}:${height}`;
  return {
    height,
    deposits: deposits.map((deposit, index) => ({ id: `${prefix}:${index}`, ...deposit })),
  };
}
