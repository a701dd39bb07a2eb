// Domain-separated hashes, and the statements that signatures cover.

import { ed25519 } from "@noble/curves/ed25519.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { U64LE } from "micro-packed";
import { ReturnReason } from "../proto.js";
import {
  type EpochHeader,
  type Exit,
  exitCoder,
  exitSummaryCoder,
  headerStateCoder,
  type Operation,
  operationContentCoder,
  recordGuardCoder,
  type SignedOperation,
} from "./schema.js";
import { encodeUntrusted, encodeValue, formatAddress } from "./values.js";
import { type WalletKey, walletKeyCoder } from "./wallet-keys.js";

const RETURN_SENDER = formatAddress(new Uint8Array(20));

export const Domain = {
  logLeaf: 0x00,
  logNode: 0x01,
  exit: 0x10,
  headerState: 0x12,
  header: 0x13,
  checkpointHeader: 0x14,
  checkpoint: 0x15,
  networkHeader: 0x16,
  retiredCheckpoint: 0x17,
  genesis: 0x18,
  registryUpdate: 0x19,
  address: 0x1a,
  operation: 0x1b,
  ledger: 0x1c,
  chainGenesis: 0x1d,
  nodeRecord: 0x1f,
  keyRetirement: 0x20,
  ledgerOperation: 0x21,
  authorization: 0x22,
  ledgerAuthorizations: 0x23,
  returnedClaim: 0x28,
  extendedAuthorization: 0x2b,
  answer: 0x2d,
  tlsCertificate: 0x30,
} as const;
type Domain = (typeof Domain)[keyof typeof Domain];

const STATEMENT_PREFIX = utf8ToBytes("buttonwood");
/** Allocating a short input costs about as much as hashing it. */
const hashBuffer = new Uint8Array(512);

export function hashParts(domain: Domain, ...parts: Uint8Array[]): Uint8Array {
  const byteCount = parts.reduce((sum, part) => sum + part.length, 1);
  const input = byteCount <= hashBuffer.length ? hashBuffer : new Uint8Array(byteCount);
  input[0] = domain;
  let offset = 1;
  for (const part of parts) {
    input.set(part, offset);
    offset += part.length;
  }
  return sha256(input.subarray(0, byteCount));
}

export function hashLeaf(domain: Domain, ...parts: Uint8Array[]): Uint8Array {
  return hashParts(Domain.logLeaf, Uint8Array.of(domain), ...parts);
}

export function hashExit(exit: Exit): Uint8Array {
  return hashLeaf(Domain.exit, exitCoder.encode(exit));
}

export function hashReturnedClaim(exit: Exit, reason: number): Uint8Array {
  return hashLeaf(Domain.returnedClaim, exitCoder.encode(exit), Uint8Array.of(reason));
}

/** Returns the leaf of the credit with which the source of `exit` refunds it. */
export function hashRefund(exit: Exit): Uint8Array {
  const { sender, token, amount, transferId, reference } = exit.payment;
  const returnOf = { position: exit.position, reason: ReturnReason.RETIRED_DESTINATION };
  const fields = { token, amount, transferId, reference, returnOf };
  const payment = { ...fields, sender: RETURN_SENDER, recipient: sender };
  return hashExit({
    ...exit,
    destination: exit.source,
    payment: { ...payment, claimMode: "automatic" },
  });
}

export function hashHeader(header: EpochHeader): Uint8Array {
  const stateHash = hashParts(Domain.headerState, encodeUntrusted(headerStateCoder, header));
  return hashParts(Domain.header, encodeUntrusted(exitSummaryCoder, { ...header, stateHash }));
}

/** The content hash leaves out `validUntilMs`, so signing again does not change it. */
export function hashContent(signer: WalletKey, operation: Operation): Uint8Array {
  return hashParts(Domain.operation, encodeValue(operationContentCoder, { ...operation, signer }));
}

export function computeAddress(key: WalletKey): string {
  return formatAddress(hashParts(Domain.address, encodeValue(walletKeyCoder, key)));
}

/** Returns the bytes that are signed to vouch for `encoded` in one network. */
export function buildStatement(domain: Domain, networkId: Uint8Array, encoded: Uint8Array) {
  const hash = hashParts(domain, encoded);
  return concatBytes(STATEMENT_PREFIX, Uint8Array.of(domain), networkId, hash);
}

function encodeGuard({ guard }: Operation): Uint8Array {
  return guard === undefined ? new Uint8Array() : encodeValue(recordGuardCoder, guard);
}

/** Returns the 64 bytes that stand for a signature and its guard in `authorizations_hash`. */
export function computeCommittedSignature({
  signer,
  operation,
  signature,
}: SignedOperation): Uint8Array {
  if (operation.guard === undefined && signer.kind === "ed25519") return signature;
  const hash = hashParts(Domain.extendedAuthorization, encodeGuard(operation), signature);
  return concatBytes(hash, new Uint8Array(hash.length));
}

export function buildAuthorization(networkId: Uint8Array, signer: WalletKey, operation: Operation) {
  const validUntilMs = encodeValue(U64LE, operation.validUntilMs);
  const encoded = concatBytes(hashContent(signer, operation), validUntilMs, encodeGuard(operation));
  return buildStatement(Domain.authorization, networkId, encoded);
}

/** Verifies under ZIP-215, and refuses a key of small order. */
export function isSignatureValid(key: Uint8Array, statement: Uint8Array, signature: Uint8Array) {
  return (
    ed25519.verify(signature, statement, key, { zip215: true }) &&
    !ed25519.Point.fromBytes(key, true).isSmallOrder()
  );
}
