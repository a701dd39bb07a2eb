// Verifies that a certified epoch holds an operation, a credit, or exactly some list of them.

import { equalBytes } from "@noble/curves/utils.js";
import { struct, U32LE, U64LE } from "micro-packed";
import { checkProof } from "../error.js";
import { ReturnReason } from "../proto.js";
import {
  computeAddress,
  computeCommittedSignature,
  Domain,
  hashContent,
  hashExit,
  hashLeaf,
  hashParts,
  hashRefund,
  hashReturnedClaim,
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
  type ReturnedClaim,
  returnReceiptBodyCoder,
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

/** Proves that the destination has returned an exit to its sender, and so will never credit it. */
export interface ReturnReceipt extends ClaimReceipt {
  reason: ReturnReason;
}

export type TransferKind = "exits" | "credits";

/** All exits, or all credits, of one certified epoch. */
export interface EpochTransfers {
  certificate: Certificate;
  transfers: Exit[];
  /** Beside credits, the exits that the epoch has returned. They pay nobody on this chain. */
  returnedClaims: ReturnedClaim[];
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
    if (exit.payment.sweep !== output.sweep) return false;
    if (exit.payment.returnOf || !exit.payment.returnable !== !output.returnable) return false;
    const deadlineMs =
      output.lifetimeSeconds === undefined
        ? undefined
        : receipt.certificate.header.timestampMs + BigInt(output.lifetimeSeconds) * 1000n;
    if (exit.payment.deadlineMs !== deadlineMs) return false;
    const expected = {
      ...output,
      sender: output.sweep ? output.recipient : sender,
      transferId,
      deadlineMs,
      returnOf: undefined,
    };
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
  return verifyCreditLeaf(registry, encoded, hashExit);
}

/** `hashLeafOf` gets the receipt's exit, and the bytes that start with its encoding. */
function verifyCreditLeaf(
  registry: Registry,
  encoded: Uint8Array,
  hashLeafOf: (exit: Exit, body: Uint8Array) => Uint8Array,
): ClaimReceipt {
  const { certificate, body } = registry.verifyReceiptCertificate(encoded);
  const { exit, claimIndex, proof } = decodeValue(claimReceiptBodyCoder, body);
  const { header } = certificate;
  const leaf = { index: BigInt(claimIndex), hash: hashLeafOf(exit, body) };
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
  const reason = "the credit is of another exit; a recovery may have voided the receipt";
  const credit = verifyCreditLeaf(registry, encoded, (_, body) => {
    checkProof(equalBytes(body.subarray(0, encodedExit.length), encodedExit), reason);
    return hashLeaf(Domain.exit, encodedExit);
  });
  checkProof(credit.certificate.header.chain === credit.exit.destination, reason);
  return credit;
}

/**
 * Throws `VERIFICATION_FAILED` unless `encoded` proves that its exit's destination has returned it, or
 * its source has refunded it. A refund's proof covers neither the exit's destination nor its recipient.
 */
export function verifyReturnReceipt(registry: Registry, encoded: Uint8Array): ReturnReceipt {
  const { certificate, body } = registry.verifyReceiptCertificate(encoded);
  const { exit, reason, claimIndex, proof } = decodeValue(returnReceiptBodyCoder, body);
  const { header } = certificate;
  const isRefund = reason === ReturnReason.RETIRED_DESTINATION;
  const hash = isRefund ? hashRefund(exit) : hashReturnedClaim(exit, reason);
  const leaf = { index: BigInt(claimIndex), hash };
  checkRoot(computeRootFromProof(BigInt(header.claimCount), [leaf], proof), header, "claimRoot");
  checkProof(
    isRefund
      ? exit.payment.returnOf === undefined && header.chain === exit.source
      : exit.payment.returnable === true && header.chain === exit.destination,
    "the returned exit is not returnable, or is for another chain",
  );
  return { encoded, certificate, exit, reason };
}

/** Throws `VERIFICATION_FAILED` unless `encoded` proves the return of exactly `exit`. */
export function verifyReturnOfExit(registry: Registry, encoded: Uint8Array, exit: Exit) {
  const receipt = verifyReturnReceipt(registry, encoded);
  checkProof(equalBytes(hashExit(receipt.exit), hashExit(exit)), "the return is of another exit");
  return receipt;
}

function listLeaves(transfers: Exit[], returnedClaims: ReturnedClaim[]): Uint8Array[] {
  const leaves: Uint8Array[] = [];
  let rank = 0;
  const appendReturnedLeaves = () => {
    let next = returnedClaims[rank];
    while (next?.claimIndex === leaves.length) {
      leaves.push(hashReturnedClaim(next.exit, next.reason));
      next = returnedClaims[++rank];
    }
  };
  for (const exit of transfers) {
    appendReturnedLeaves();
    leaves.push(hashExit(exit));
  }
  appendReturnedLeaves();
  checkProof(rank === returnedClaims.length, "the indexes of the returned claims do not ascend");
  return leaves;
}

/** Checks that the encoded transfers are the complete list of their `kind` in a certified epoch. */
export function verifyEpochTransfers(
  registry: Registry,
  kind: TransferKind,
  encoded: Uint8Array,
): EpochTransfers {
  const { certificate, transfers, trailer } = decodeValue(epochTransfersCoder, encoded);
  const { returnedClaims } = trailer;
  registry.verifyCertificate(certificate);
  const field = kind === "exits" ? "epochExitRoot" : "claimRoot";
  checkRoot(computeRoot(listLeaves(transfers, returnedClaims)), certificate.header, field);
  return { certificate, transfers, returnedClaims };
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
