// Wallet keys, and the signing of operations.

import { ed25519 } from "@noble/curves/ed25519.js";
import { concatBytes, randomBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { ButtonwoodError } from "./error.js";
import type { ExternalWallet } from "./external-wallet.js";
import { buildAuthorization, computeAddress } from "./protocol/hashes.js";
import { type Operation, type SignedOperation, signedOperationCoder } from "./protocol/schema.js";
import { decodeValue, encodeValue, parseHex } from "./protocol/values.js";

const MAX_WITHDRAWAL_OUTPUTS = 1000;
const ENCRYPTED_KEY_MARKER = "buttonwood-encrypted-key-";
/** The DER bytes before the seed in an Ed25519 PKCS #8 key (RFC 8410). */
const PKCS8_PREFIX = "302e020100300506032b657004220420";

/** An Ed25519 key. Implement it to sign in a hardware module or another process. */
export interface Signer {
  readonly publicKey: Uint8Array;
  signMessage(message: Uint8Array<ArrayBuffer>): Promise<Uint8Array>;
}

/** Holds its secret as a non-extractable Web Crypto key. */
export class Wallet implements Signer {
  readonly publicKey: Uint8Array;
  readonly address: string;
  readonly signMessage: Signer["signMessage"];

  private constructor(publicKey: Uint8Array, signMessage: Signer["signMessage"]) {
    this.publicKey = publicKey;
    this.address = getAddress(publicKey);
    this.signMessage = signMessage;
  }

  /** `secretKey` is 64 hexadecimal digits, as in an unencrypted key file of the command line. */
  static async fromSecretKey(secretKey: string): Promise<Wallet> {
    if (secretKey.includes(ENCRYPTED_KEY_MARKER)) {
      const reason = "secretKey is an encrypted key file; expected one of `keygen --no-passphrase`";
      throw new ButtonwoodError("INVALID_ARGUMENT", reason);
    }
    const seed = parseHex("secretKey", secretKey, 32);
    const encoded = concatBytes(hex.decode(PKCS8_PREFIX), seed);
    const key = await crypto.subtle.importKey("pkcs8", encoded, "Ed25519", false, ["sign"]);
    return new Wallet(
      ed25519.getPublicKey(seed),
      async (message) => new Uint8Array(await crypto.subtle.sign("Ed25519", key, message)),
    );
  }
}

export function generateSecretKey(): string {
  return hex.encode(randomBytes(32));
}

/** Returns 48 bits of the time in milliseconds, which make a chain's look-up short, and 80 random bits. */
export function generateTransferId(): string {
  return Date.now().toString(16).padStart(12, "0") + hex.encode(randomBytes(10));
}

export function getAddress(publicKey: Uint8Array): string {
  return computeAddress({ kind: "ed25519", key: publicKey });
}

export function getSignerAddress(wallet: Signer | ExternalWallet): string {
  return "signMessage" in wallet ? getAddress(wallet.publicKey) : wallet.address;
}

/** Refuses an operation that would make a request shared with other operations too large. */
function checkOutputCount({ action }: Operation): void {
  if (action.kind !== "withdraw" || action.outputs.length <= MAX_WITHDRAWAL_OUTPUTS) return;
  const reason = `outputs has ${action.outputs.length} items; the limit is ${MAX_WITHDRAWAL_OUTPUTS}`;
  throw new ButtonwoodError("REQUEST_TOO_LARGE", reason);
}

/** Signs without any network access. */
export async function signOperation(
  networkId: string,
  wallet: Signer | ExternalWallet,
  operation: Operation,
): Promise<SignedOperation> {
  checkOutputCount(operation);
  if (!("signMessage" in wallet)) return wallet.signOperation(networkId, operation);
  const signer = { kind: "ed25519", key: wallet.publicKey } as const;
  const statement = buildAuthorization(parseHex("networkId", networkId, 32), signer, operation);
  // The copy keeps the signed contents if the caller reuses its objects.
  const copy = structuredClone(operation);
  return { signer, operation: copy, signature: await wallet.signMessage(statement) };
}

/** Returns the canonical bytes, to store until the outcome is known. */
export function encodeSignedOperation(signed: SignedOperation): Uint8Array {
  checkOutputCount(signed.operation);
  return encodeValue(signedOperationCoder, signed);
}

export function decodeSignedOperation(encoded: Uint8Array): SignedOperation {
  return decodeValue(signedOperationCoder, encoded);
}
