// Wallets whose keys are elsewhere: in a hardware module, in an Ethereum wallet, or with several approvers.

import { p256 } from "@noble/curves/nist.js";
import { secp256k1 } from "@noble/curves/secp256k1.js";
import { equalBytes } from "@noble/curves/utils.js";
import { keccak_256 } from "@noble/hashes/sha3.js";
import { hex } from "@scure/base";
import { ButtonwoodError, describeError } from "./error.js";
import { buildAuthorization, computeAddress, isSignatureValid } from "./protocol/hashes.js";
import { type Operation, operationCoder, type SignedOperation } from "./protocol/schema.js";
import { buildTypedData, hashTypedData, type TypedData } from "./protocol/typed-data.js";
import { encodeValue, parseHex, SIGNATURE_BYTES } from "./protocol/values.js";
import {
  encodeHolderSignatures,
  type HolderKey,
  listHolders,
  type WalletKey,
} from "./protocol/wallet-keys.js";

const PARITY_BYTE_INDEX = 32;
const PARITY_BIT = 0x80;

/** One operation in each form that a holder may sign. */
export interface SigningPayload {
  /** An Ed25519 key signs it, and a P-256 key signs it with SHA-256. */
  message: Uint8Array<ArrayBuffer>;
  /** An Ethereum key signs it. */
  typedData: TypedData;
  /** Its EIP-712 hash, for a secp256k1 key in a hardware module. */
  typedDataDigest: Uint8Array;
}

/** Bytes or hexadecimal. An ECDSA signature may be in DER, have a high `s`, and have or lack a recovery byte. */
export type ExternalSignature = Uint8Array | ArrayBuffer | string;
export type HolderSigner = (payload: SigningPayload) => Promise<ExternalSignature>;

/** Needs no network access. */
export function buildSigningPayload(
  networkId: string,
  signer: WalletKey,
  operation: Operation,
): SigningPayload {
  const network = parseHex("networkId", networkId, 32);
  const canonical = operationCoder.decode(encodeValue(operationCoder, operation));
  const typedData = buildTypedData(network, computeAddress(signer), canonical);
  const message = buildAuthorization(network, signer, canonical);
  return { message, typedData, typedDataDigest: hashTypedData(typedData) };
}

/** The libraries throw for bytes that are not in the expected form. */
function tryParse<T>(parse: () => T): T[] {
  try {
    return [parse()];
  } catch {
    return [];
  }
}

/** Returns `r` and a low `s` for each reading of `bytes`. */
function listScalars(curve: typeof p256, bytes: Uint8Array): Uint8Array[] {
  const { Signature, Point } = curve;
  const readings = [
    ...tryParse(() => Signature.fromBytes(bytes, "der")),
    ...tryParse(() => Signature.fromBytes(bytes, "compact")),
  ];
  return readings.map((it) =>
    new Signature(it.r, it.hasHighS() ? Point.Fn.neg(it.s) : it.s).toBytes(),
  );
}

/** Returns the form of ERC-2098. It tries both parities, so it needs no recovery byte. */
function findEthereumSignature(address: Uint8Array, digest: Uint8Array, bytes: Uint8Array) {
  const scalars = bytes.length === SIGNATURE_BYTES + 1 ? bytes.slice(0, SIGNATURE_BYTES) : bytes;
  const withoutParity = scalars.map((byte, index) =>
    index === PARITY_BYTE_INDEX ? byte & ~PARITY_BIT : byte,
  );
  for (const candidate of [scalars, withoutParity].flatMap((it) => listScalars(secp256k1, it))) {
    for (const parity of [0, 1]) {
      const signature = secp256k1.Signature.fromBytes(candidate, "compact").addRecoveryBit(parity);
      const [point] = tryParse(() => signature.recoverPublicKey(digest).toBytes(false));
      if (!point || !equalBytes(keccak_256(point.subarray(1)).subarray(-address.length), address))
        continue;
      return candidate.map((byte, index) =>
        index === PARITY_BYTE_INDEX ? byte | (parity * PARITY_BIT) : byte,
      );
    }
  }
  return undefined;
}

/** Returns the protocol's form of `bytes`, if they are the holder's signature. */
function findSignature({ kind, key }: HolderKey, payload: SigningPayload, bytes: Uint8Array) {
  switch (kind) {
    case "ed25519":
      return tryParse(() => isSignatureValid(key, payload.message, bytes))[0] ? bytes : undefined;
    case "p256":
      return listScalars(p256, bytes).find((it) => p256.verify(it, payload.message, key));
    case "ethereum":
      return findEthereumSignature(key, payload.typedDataDigest, bytes);
  }
}

function getThreshold(key: WalletKey): number {
  return key.kind === "threshold" ? key.threshold : 1;
}

/**
 * Verifies `signatures`, which may be in any order, and converts them to the protocol's form. It throws
 * `INVALID_SIGNATURE` if one is no holder's, or if too few holders have signed.
 */
export function attachSignatures(
  networkId: string,
  signer: WalletKey,
  operation: Operation,
  signatures: ExternalSignature[],
): SignedOperation {
  const payload = buildSigningPayload(networkId, signer, operation);
  const found = new Map<number, Uint8Array>();
  for (const [signatureIndex, external] of signatures.entries()) {
    const [bytes = new Uint8Array()] = tryParse(() =>
      typeof external === "string"
        ? hex.decode(external.trim().replace(/^0x/, ""))
        : new Uint8Array(external),
    );
    const isIdentified = listHolders(signer).some((holder, index) => {
      const signature = findSignature(holder, payload, bytes);
      return signature && found.set(index, signature);
    });
    if (isIdentified) continue;
    const reason = `signature ${signatureIndex} is no holder's signature of this operation`;
    throw new ButtonwoodError("INVALID_SIGNATURE", reason);
  }
  const threshold = getThreshold(signer);
  const pairs = [...found].sort(([left], [right]) => left - right).slice(0, threshold);
  if (!pairs[0] || pairs.length < threshold) {
    const reason = `${pairs.length} of the ${threshold} required holders have signed`;
    throw new ButtonwoodError("INVALID_SIGNATURE", reason);
  }
  const signature =
    signer.kind === "threshold"
      ? encodeHolderSignatures(pairs.map(([index, signature]) => ({ index, signature })))
      : pairs[0][1];
  return { ...structuredClone({ signer, operation }), signature };
}

/** Any call that takes a `Wallet` takes this too. */
export class ExternalWallet {
  readonly key: WalletKey;
  readonly address: string;
  readonly #signers: HolderSigner[];

  /** It asks the first `signers`, in order, as many as the key's threshold. */
  constructor(key: WalletKey, signers: HolderSigner[]) {
    this.address = computeAddress(key);
    this.key = structuredClone(key);
    this.#signers = signers.slice(0, getThreshold(key));
  }

  /** A signer's failure is retriable, because another signing of the transfer id may execute. */
  async signOperation(networkId: string, operation: Operation): Promise<SignedOperation> {
    const copy = structuredClone(operation);
    const payload = buildSigningPayload(networkId, this.key, copy);
    try {
      const signatures = [];
      for (const signer of this.#signers) signatures.push(await signer(structuredClone(payload)));
      return attachSignatures(networkId, this.key, copy, signatures);
    } catch (cause) {
      const [code, reason] =
        cause instanceof ButtonwoodError
          ? [cause.code, cause.reason]
          : ["UNAVAILABLE", describeError(cause)];
      throw new ButtonwoodError(code, `a signer has failed: ${reason}`, { retriable: true, cause });
    }
  }
}
