// Verifies that a certified epoch holds an operation, a credit, or exactly some list of them.

import { equalBytes } from "@noble/curves/utils.js";
import { struct, U32LE, U64LE } from "micro-packed";
import { checkProof } from "../error.js";
import {
  computeAddress,
  computeCommittedSignature,
  Domain,
  hashContent,
  hashExit,
  hashLeaf,
  hashParts,
} from "./hashes.js";
import { computeRoot, computeRootFromProof } from "./merkle.js";
import type { Registry } from "./registry.js";
import {
  type Certificate,
  claimReceiptBodyCoder,
  type EpochHeader,
  epochTransfersCoder,
  type Exit,
  operationReceiptBodyCoder,
  type Payment,
  paymentCoder,
  type SignedOperation,
} from "./schema.js";
import { createListCoder, decodeValue, signatureCoder } from "./values.js";

/** Proves that an operation executed in a certified epoch of its chain. */
export interface OperationReceipt {
  /** The canonical bytes, to store and verify again. */
  encoded: Uint8Array;
  certificate: Certificate;
  /** A withdrawal's exits in output order. Empty for another operation. */
  exits: Exit[];
  /** Identifies an operation other than a withdrawal. */
  contentHash?: Uint8Array;
}

/** Proves that an exit is credited in a certified epoch of its destination. */
export interface ClaimReceipt {
  /** The canonical bytes, to store and verify again. */
  encoded: Uint8Array;
  certificate: Certificate;
  exit: Exit;
}

export type TransferKind = "exits" | "credits";

/** All exits, or all credits, of one certified epoch. */
export interface EpochTransfers {
  certificate: Certificate;
  transfers: Exit[];
}

const authorizationsCoder = createListCoder(
  struct({ validUntilMs: U64LE, signature: signatureCoder }),
);

function checkRoot(root: Uint8Array, header: EpochHeader, field: RootField): void {
  checkProof(
    equalBytes(root, header[field]),
    `the contents do not match ${field} of epoch ${header.height} of chain ${header.chain}`,
  );
}
type RootField = "epochExitRoot" | "claimRoot" | "ledgerHash";

function hashLedger(count: number, root: Uint8Array, authorizationsHash: Uint8Array): Uint8Array {
  return hashParts(Domain.ledger, U32LE.encode(count), root, authorizationsHash);
}

/** Verifies what a receipt holds, without saying which operation it is for. */
export function verifyOperationInclusion(
  registry: Registry,
  encoded: Uint8Array,
): OperationReceipt {
  const { certificate, body } = registry.verifyReceiptCertificate(encoded);
  const { inclusion } = decodeValue(operationReceiptBodyCoder, body);
  const { header } = certificate;
  if (inclusion.kind === "exits") {
    const { exits, proof } = inclusion;
    const leaves = exits
      .map((exit) => ({ index: exit.position - header.firstPosition, hash: hashExit(exit) }))
      .sort((left, right) => Number(left.index - right.index));
    const root = computeRootFromProof(BigInt(header.exitCount), leaves, proof);
    checkRoot(root, header, "epochExitRoot");
    return { encoded, certificate, exits };
  }
  const { contentHash, index, count, authorizationsHash, proof } = inclusion;
  const leaf = { index: BigInt(index), hash: hashLeaf(Domain.ledgerOperation, contentHash) };
  const root = computeRootFromProof(BigInt(count), [leaf], proof);
  checkRoot(hashLedger(count, root, authorizationsHash), header, "ledgerHash");
  return { encoded, certificate, exits: [], contentHash };
}

function isReceiptFor(receipt: OperationReceipt, { signer, operation }: SignedOperation): boolean {
  const { chain, transferId, action } = operation;
  if (receipt.certificate.header.chain !== chain) return false;
  if (action.kind !== "withdraw") {
    return !!receipt.contentHash && equalBytes(receipt.contentHash, hashContent(signer, operation));
  }
  if (receipt.contentHash || receipt.exits.length !== action.outputs.length) return false;
  const sender = computeAddress(signer);
  return action.outputs.every((output, index) => {
    const exit = receipt.exits[index];
    if (exit?.destination !== output.destination) return false;
    if (exit.payment.reference !== output.reference) return false;
    const expected = { ...output, sender, transferId };
    // Text that differs, such as in case, can still have the same encoding.
    return (
      Object.entries(exit.payment).every(
        ([name, value]) => value === expected[name as keyof Payment],
      ) || equalBytes(paymentCoder.encode(exit.payment), paymentCoder.encode(expected))
    );
  });
}

/** Throws `VERIFICATION_FAILED` unless `encoded` proves that `signed` executed. */
export function verifyOperationReceipt(
  registry: Registry,
  encoded: Uint8Array,
  signed: SignedOperation,
): OperationReceipt {
  const receipt = verifyOperationInclusion(registry, encoded);
  const reason = `the receipt is not for the operation with transferId ${signed.operation.transferId}`;
  checkProof(isReceiptFor(receipt, signed), reason);
  return receipt;
}

/** Throws `VERIFICATION_FAILED` unless `encoded` proves the credit of the exit that it returns. */
export function verifyClaimReceipt(registry: Registry, encoded: Uint8Array): ClaimReceipt {
  const { certificate, body } = registry.verifyReceiptCertificate(encoded);
  const { exit, claimIndex, proof } = decodeValue(claimReceiptBodyCoder, body);
  const { header } = certificate;
  const leaf = { index: BigInt(claimIndex), hash: hashExit(exit) };
  checkRoot(computeRootFromProof(BigInt(header.claimCount), [leaf], proof), header, "claimRoot");
  return { encoded, certificate, exit };
}

/** Throws `VERIFICATION_FAILED` unless `encoded` proves the credit of exactly `encodedExit`. */
export function verifyCreditOfExit(
  registry: Registry,
  encoded: Uint8Array | undefined,
  encodedExit: Uint8Array,
): ClaimReceipt {
  checkProof(encoded !== undefined, "the claim receipt is missing");
  const credit = verifyClaimReceipt(registry, encoded);
  // The body of a claim receipt starts with its exit.
  const { body } = registry.verifyReceiptCertificate(encoded);
  checkProof(
    equalBytes(body.subarray(0, encodedExit.length), encodedExit) &&
      credit.certificate.header.chain === credit.exit.destination,
    "the credit is of another exit; a recovery may have voided the receipt",
  );
  return credit;
}

/** Checks that the encoded transfers are the complete list of their `kind` in a certified epoch. */
export function verifyEpochTransfers(
  registry: Registry,
  kind: TransferKind,
  encoded: Uint8Array,
): EpochTransfers {
  const { certificate, transfers } = decodeValue(epochTransfersCoder, encoded);
  registry.verifyCertificate(certificate);
  const field = kind === "exits" ? "epochExitRoot" : "claimRoot";
  checkRoot(computeRoot(transfers.map(hashExit)), certificate.header, field);
  return { certificate, transfers };
}

function computeLedgerHash(operations: SignedOperation[]): Uint8Array {
  const leaves = operations.map(({ signer, operation }) =>
    hashLeaf(Domain.ledgerOperation, hashContent(signer, operation)),
  );
  const authorizations = authorizationsCoder.encode(
    operations.map((signed) => ({
      validUntilMs: signed.operation.validUntilMs,
      signature: computeCommittedSignature(signed),
    })),
  );
  const authorizationsHash = hashParts(Domain.ledgerAuthorizations, authorizations);
  return hashLedger(operations.length, computeRoot(leaves), authorizationsHash);
}

export function hasOperations(header: EpochHeader): boolean {
  return !equalBytes(header.ledgerHash, computeLedgerHash([]));
}

/** Checks that `operations` is the complete list of the epoch with the verified `header`. */
export function verifyEpochOperations(header: EpochHeader, operations: SignedOperation[]): void {
  checkRoot(computeLedgerHash(operations), header, "ledgerHash");
}
