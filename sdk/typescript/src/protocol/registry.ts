// The keys, chains and tokens of a pinned network, and the checkpoints and certificates they vouch for.

import { equalBytes } from "@noble/curves/utils.js";
import { hex } from "@scure/base";
import { bool } from "micro-packed";
import { ButtonwoodError, checkProof } from "../error.js";
import {
  buildStatement,
  Domain,
  hashHeader,
  hashLeaf,
  hashParts,
  isSignatureValid,
} from "./hashes.js";
import { computeRootFromProof } from "./merkle.js";
import {
  type Certificate,
  certificateCoder,
  type ChainGenesis,
  chainGenesisCoder,
  checkpointCoder,
  genesisCoder,
  receiptCoder,
  type RegistryEntry,
  registryEntryCoder,
  registryUpdateCoder,
  retirementStatementCoder,
  type SignedCheckpoint,
  type TokenListing,
} from "./schema.js";
import {
  checkBytes,
  decodeValue,
  encodeUntrusted,
  parseHex,
  PROTOCOL_VERSION,
  SIGNATURE_BYTES,
} from "./values.js";

const MAX_CACHED_SIGNATURES = 4096;

/** An aggregator key and the checkpoints that it may sign. */
interface KeyPeriod {
  key: Uint8Array;
  firstSequence: bigint;
  installedVersion: number;
  retirement?: RegistryEntry["retirement"];
}

/** Verifies without any network access. Every value in it follows from the pinned network id. */
export class Registry {
  /** In lowercase hexadecimal. */
  readonly networkId: string;
  readonly encodedGenesis: Uint8Array;
  readonly #networkId: Uint8Array;
  readonly #encodedEntries: Uint8Array[] = [];
  #operatorKey: Uint8Array;
  #operatorKeyIndex = 0;
  readonly #retiredPeriods: KeyPeriod[] = [];
  #currentPeriod: KeyPeriod;
  /** The `ledger_hash` of each chain's first header, by chain id. */
  readonly #chainGenesisHashes: Uint8Array[];
  readonly #chainKeys: Uint8Array[];
  /** The pauses of each chain since it was last active. The second closes it. */
  readonly #pauseCounts = new Map<number, number>();
  readonly #externalChains = new Set<number>();
  readonly #drainingChains = new Set<number>();
  readonly #retiredChains = new Set<number>();
  readonly #isGenesisUpgraded: boolean;
  /** By an entry of the registry. */
  readonly #upgradedChains = new Set<number>();
  readonly #tokens: Map<string, TokenListing>;
  readonly #verifiedSignatures = new Set<string>();
  /** The receipts of a batch share a few certificates. */
  #lastCertificate: { encoded: Uint8Array; certificate: Certificate } | undefined;

  /** Throws `WRONG_NETWORK` unless `encodedGenesis` hashes to `networkId`. */
  constructor(networkId: string, encodedGenesis: Uint8Array, encodedEntries: Uint8Array[] = []) {
    this.#networkId = parseHex("networkId", networkId, 32);
    this.networkId = hex.encode(this.#networkId);
    checkBytes("encodedGenesis", encodedGenesis);
    const foundId = hex.encode(hashParts(Domain.genesis, encodedGenesis));
    if (foundId !== this.networkId) {
      const reason = `the genesis is of network ${foundId}, not ${this.networkId}`;
      throw new ButtonwoodError("WRONG_NETWORK", reason);
    }
    this.encodedGenesis = Uint8Array.from(encodedGenesis);
    const genesis = decodeValue(genesisCoder, this.encodedGenesis);
    const { protocolVersion } = genesis;
    if (protocolVersion !== undefined && protocolVersion !== PROTOCOL_VERSION) {
      const reason = `the genesis has protocol version ${protocolVersion}; upgrade this package`;
      throw new ButtonwoodError("UPGRADE_REQUIRED", reason);
    }
    this.#isGenesisUpgraded = protocolVersion !== undefined;
    this.#operatorKey = genesis.operatorKey;
    this.#currentPeriod = { key: genesis.aggregatorKey, firstSequence: 1n, installedVersion: 0 };
    this.#chainGenesisHashes = genesis.chains.map((chain) => chain.firstHeader.ledgerHash);
    this.#chainKeys = genesis.chains.map((chain) => chain.key);
    this.#tokens = new Map(genesis.listedTokens.map((listing) => [listing.token, listing]));
    this.applyEntries(encodedEntries);
  }

  get version(): number {
    return this.#encodedEntries.length;
  }

  get chainCount(): number {
    return this.#chainGenesisHashes.length;
  }

  /** With `encodedGenesis`, all that is needed to construct this registry again. */
  get encodedEntries(): Uint8Array[] {
    return [...this.#encodedEntries];
  }

  get operatorKey(): Uint8Array {
    return this.#operatorKey;
  }

  get hasRetiredAggregatorKey(): boolean {
    return this.#retiredPeriods.length > 0;
  }

  isUnderFirstAggregatorKey(sequence: bigint): boolean {
    const [, second] = [...this.#retiredPeriods, this.#currentPeriod];
    return second === undefined || sequence < second.firstSequence;
  }

  /** Counts the operator's retired keys. */
  get operatorKeyIndex(): number {
    return this.#operatorKeyIndex;
  }

  /** The listed tokens, by token id. */
  get tokens(): ReadonlyMap<string, TokenListing> {
    return this.#tokens;
  }

  getChainKey(chain: number): Uint8Array | undefined {
    return this.#chainKeys[chain];
  }

  /** Includes a closed chain. */
  isChainPaused(chain: number): boolean {
    return (this.#pauseCounts.get(chain) ?? 0) > 0;
  }

  /** Whether the operator has closed `chain`, so that withdrawals to it are refused. */
  isChainClosed(chain: number): boolean {
    return (this.#pauseCounts.get(chain) ?? 0) > 1;
  }

  /** Whether the operator is emptying `chain`, so that withdrawals to it are refused. */
  isChainDraining(chain: number): boolean {
    return this.#drainingChains.has(chain);
  }

  /** Whether `chain` is closed for good, so that the exits that it has not claimed can be refunded. */
  isChainRetired(chain: number): boolean {
    return this.#retiredChains.has(chain);
  }

  /** Whether `chain` runs other software, so that no gateway serves it. */
  lacksReplicas(chain: number): boolean {
    return this.#externalChains.has(chain);
  }

  /** Whether `chain` has protocol version 2. A reference needs that of both its chains. */
  isChainUpgraded(chain: number): boolean {
    const hasReplicas = chain < this.chainCount && !this.lacksReplicas(chain);
    return this.#upgradedChains.has(chain) || (this.#isGenesisUpgraded && hasReplicas);
  }

  /** Takes a symbol or a token id. Throws `UNKNOWN_TOKEN` if this version does not list it. */
  getTokenListing(name: string): TokenListing {
    const listing =
      this.#tokens.get(name) ?? [...this.#tokens.values()].find(({ symbol }) => symbol === name);
    if (listing) return listing;
    const reason = `registry version ${this.version} lists no token ${JSON.stringify(name)}`;
    throw new ButtonwoodError("UNKNOWN_TOKEN", reason);
  }

  /** Returns the index of the first of `encodedEntries` that differs from a known entry, or -1. */
  findFork(encodedEntries: Uint8Array[]): number {
    return this.#encodedEntries.findIndex((known, index) => {
      const encoded = encodedEntries[index];
      return encoded !== undefined && !equalBytes(known, encoded);
    });
  }

  /**
   * Returns the registry of `encodedEntries` if a recovery has replaced known entries by them: they
   * rotate the aggregator's key after the fork, and drop no rotation of that key or the operator's.
   * So no retired key becomes valid again, and the lost registry never replaces the recovered one.
   */
  findSuccessor(encodedEntries: Uint8Array[]): Registry | undefined {
    const index = this.findFork(encodedEntries);
    if (index < 0) return undefined;
    const dropsRotation = this.#encodedEntries.slice(index).some((encoded) => {
      const { change, retirement } = decodeValue(registryEntryCoder, encoded);
      return retirement !== undefined || change.kind === "rotateOperatorKey";
    });
    if (dropsRotation) return undefined;
    const successor = new Registry(this.networkId, this.encodedGenesis, encodedEntries);
    return successor.#currentPeriod.installedVersion > index ? successor : undefined;
  }

  /** Takes the entries from version 1 on, and verifies and applies those that are new. */
  applyEntries(encodedEntries: Uint8Array[]): void {
    for (const [index, encoded] of encodedEntries.entries()) {
      checkBytes(`registry entry ${index + 1}`, encoded);
      const known = this.#encodedEntries[index];
      if (known) {
        checkProof(equalBytes(known, encoded), `registry entry ${index + 1} has changed`);
      } else {
        const copy = Uint8Array.from(encoded);
        this.#applyEntry(decodeValue(registryEntryCoder, copy));
        this.#encodedEntries.push(copy);
        this.#lastCertificate = undefined;
      }
    }
  }

  #applyEntry(entry: RegistryEntry): void {
    const { version, change, signature, retirement } = entry;
    checkProof(
      version === this.version + 1,
      `registry entry ${version} does not follow version ${this.version}`,
    );
    const update = registryUpdateCoder.encode(entry);
    const statement = buildStatement(Domain.registryUpdate, this.#networkId, update);
    checkProof(
      isSignatureValid(this.#operatorKey, statement, signature),
      `registry entry ${version} is not signed by the operator key`,
    );
    if (change.kind === "rotateAggregatorKey" || change.kind === "revertCheckpoints") {
      this.#rotateAggregatorKey(change.key, entry);
      return;
    }
    checkProof(!retirement, `registry entry ${version} has a retirement but rotates no key`);
    if (change.kind === "rotateOperatorKey") {
      this.#operatorKeyIndex++;
      this.#operatorKey = change.key;
    }
    if (change.kind === "admitChain") {
      if (!change.hasReplicas) this.#externalChains.add(this.chainCount);
      this.#chainGenesisHashes.push(change.ledgerHash);
      this.#chainKeys.push(change.key);
    }
    if (change.kind === "rotateChainKey") this.#chainKeys[change.chain] = change.key;
    if (change.kind === "setChainActive") {
      const count = change.isActive ? 0 : 1 + (this.#pauseCounts.get(change.chain) ?? 0);
      this.#pauseCounts.set(change.chain, count);
    }
    if (change.kind === "setChainDraining") {
      this.#drainingChains[change.isDraining ? "add" : "delete"](change.chain);
    }
    if (change.kind === "retireChain") this.#retiredChains.add(change.chain);
    if (change.kind === "upgradeChains") {
      for (const chain of change.chains) this.#upgradedChains.add(chain);
    }
    if (change.kind === "listToken") this.#tokens.set(change.listing.token, change.listing);
  }

  #rotateAggregatorKey(key: Uint8Array, { version, change, retirement }: RegistryEntry): void {
    checkProof(retirement !== undefined, `registry entry ${version} lacks its retirement`);
    const encoded = retirementStatementCoder.encode({ version, ...retirement });
    const statement = buildStatement(Domain.keyRetirement, this.#networkId, encoded);
    checkProof(
      isSignatureValid(key, statement, retirement.signature),
      `the retirement in registry entry ${version} is not signed by the new aggregator key`,
    );
    let period = this.#currentPeriod;
    if (change.kind === "revertCheckpoints") {
      const pinned = this.#retiredPeriods.find(
        ({ installedVersion }) => installedVersion === change.keyVersion,
      );
      checkProof(
        pinned?.retirement !== undefined &&
          pinned.retirement.checkpointCount >= retirement.checkpointCount,
        `registry entry ${version} reverts to a checkpoint that is not pinned`,
      );
      this.#retiredPeriods.length = this.#retiredPeriods.indexOf(pinned);
      period = pinned;
    }
    this.#retiredPeriods.push({ ...period, retirement });
    const firstSequence = period.firstSequence + retirement.checkpointCount;
    this.#currentPeriod = { key, firstSequence, installedVersion: version };
  }

  verifyCheckpoint(signed: SignedCheckpoint, retirementProof: Uint8Array[]): void {
    const encoded = encodeUntrusted(checkpointCoder, signed.checkpoint);
    checkBytes("the checkpoint's signature", signed.signature, SIGNATURE_BYTES);
    const { sequence, registryVersion } = signed.checkpoint;
    checkProof(
      registryVersion <= this.version,
      `checkpoint ${sequence} needs registry version ${registryVersion}, not ${this.version}`,
    );
    const period = [...this.#retiredPeriods, this.#currentPeriod].findLast(
      ({ firstSequence }) => firstSequence <= sequence,
    );
    checkProof(
      period !== undefined && this.#isCheckpointSigned(period.key, encoded, signed.signature),
      `checkpoint ${sequence} is not signed by the aggregator of network ${this.networkId}`,
    );
    if (!period.retirement) {
      const reason = `checkpoint ${sequence} has a retirement proof, but its key is not retired`;
      checkProof(retirementProof.length === 0, reason);
      return;
    }
    const { checkpointCount, checkpointsRoot } = period.retirement;
    const reason = `checkpoint ${sequence} has a retired key and no valid path to its pinned root`;
    checkProof(retirementProof.length > 0 || checkpointCount === 1n, reason);
    const hash = hashLeaf(Domain.retiredCheckpoint, hashParts(Domain.checkpoint, encoded));
    const leaf = { index: sequence - period.firstSequence, hash };
    const root = computeRootFromProof(checkpointCount, [leaf], retirementProof);
    checkProof(equalBytes(root, checkpointsRoot), reason);
  }

  #isCheckpointSigned(key: Uint8Array, encoded: Uint8Array, signature: Uint8Array): boolean {
    const statement = buildStatement(Domain.checkpoint, this.#networkId, encoded);
    const cacheKey = [key, statement, signature].map((part) => hex.encode(part)).join();
    if (this.#verifiedSignatures.has(cacheKey)) return true;
    if (!isSignatureValid(key, statement, signature)) return false;
    if (this.#verifiedSignatures.size >= MAX_CACHED_SIGNATURES) this.#verifiedSignatures.clear();
    this.#verifiedSignatures.add(cacheKey);
    return true;
  }

  verifyCertificate({ header, inclusion }: Certificate): void {
    // Checks the length and type of every field.
    encodeUntrusted(certificateCoder, { header, inclusion });
    const { headerCount, headersRoot, sequence } = inclusion.checkpoint.checkpoint;
    const isOverQuota = bool.encode(inclusion.isOverQuota);
    const hash = hashLeaf(Domain.checkpointHeader, hashHeader(header), isOverQuota);
    const leaf = { index: BigInt(inclusion.leafIndex), hash };
    checkProof(
      equalBytes(computeRootFromProof(BigInt(headerCount), [leaf], inclusion.proof), headersRoot),
      `epoch ${header.height} of chain ${header.chain} is not in checkpoint ${sequence}`,
    );
    this.verifyCheckpoint(inclusion.checkpoint, inclusion.retirementProof);
  }

  /** Verifies the certificate at the start of `receipt`, and returns it with the remaining bytes. */
  verifyReceiptCertificate(receipt: Uint8Array): { certificate: Certificate; body: Uint8Array } {
    checkBytes("the receipt", receipt);
    let last = this.#lastCertificate;
    if (!last || !equalBytes(receipt.subarray(0, last.encoded.length), last.encoded)) {
      const copy = Uint8Array.from(receipt);
      const { certificate, body } = decodeValue(receiptCoder, copy);
      this.verifyCertificate(certificate);
      last = { encoded: copy.subarray(0, copy.length - body.length), certificate };
      this.#lastCertificate = last;
    }
    return { certificate: last.certificate, body: receipt.subarray(last.encoded.length) };
  }

  verifyChainGenesis(chain: number, encoded: Uint8Array): ChainGenesis {
    checkBytes(`the genesis of chain ${chain}`, encoded);
    const expectedHash = this.#chainGenesisHashes[chain];
    checkProof(
      expectedHash !== undefined &&
        equalBytes(hashParts(Domain.chainGenesis, encoded), expectedHash),
      `the genesis of chain ${chain} does not match its first header in the registry`,
    );
    return decodeValue(chainGenesisCoder, encoded);
  }
}
