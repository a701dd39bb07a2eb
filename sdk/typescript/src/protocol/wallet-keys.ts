// The encodings and text forms of wallet keys, and the encodings of their signatures.

import { ed25519 } from "@noble/curves/ed25519.js";
import { p256 } from "@noble/curves/nist.js";
import { keccak_256 } from "@noble/hashes/sha3.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { bytes, U8, wrap } from "micro-packed";
import { ButtonwoodError, describeError } from "../error.js";
import {
  type Coder,
  createEnumCoder,
  createIdCoder,
  createListCoder,
  createStructCoder as struct,
  type Decoded,
  mapCoder,
  parseHex,
  publicKeyCoder,
  signatureCoder,
} from "./values.js";

const MAX_HOLDERS = 16;
const THRESHOLD_KEY_TAG = 3;

const holderVariants = {
  ed25519: struct({ key: publicKeyCoder }),
  /** A compressed point. */
  p256: struct({ key: bytes(33) }),
  /** The 20 bytes of an Ethereum address. */
  ethereum: struct({ key: bytes(20) }),
};
const holderKeyCoder = createEnumCoder(holderVariants);
export type HolderKey = Decoded<typeof holderKeyCoder>;

const thresholdFieldsCoder = struct({
  threshold: U8,
  salt: createIdCoder("salt"),
  holders: createListCoder(holderKeyCoder),
});

function checkThresholdFields(fields: Decoded<typeof thresholdFieldsCoder>) {
  const { threshold, holders } = fields;
  if (holders.length > MAX_HOLDERS || !(threshold >= 1 && threshold <= holders.length)) {
    throw new Error(`expected 1 <= threshold <= the number of holders <= ${MAX_HOLDERS}`);
  }
  const encodings = new Set(holders.map((holder) => hex.encode(holderKeyCoder.encode(holder))));
  if (encodings.size < holders.length) throw new Error("two holders have the same key");
  return fields;
}

export const walletKeyCoder = createEnumCoder({
  ...holderVariants,
  threshold: mapCoder(thresholdFieldsCoder, checkThresholdFields, checkThresholdFields),
});
export type WalletKey = Decoded<typeof walletKeyCoder>;

const holderSignaturesCoder = createListCoder(struct({ index: U8, signature: signatureCoder }));

/** A signature is 64 bytes, and that of a threshold key the encoded list of its holders' ones. */
export function getSignatureCoder({ kind }: WalletKey): Coder<Uint8Array> {
  if (kind !== "threshold") return signatureCoder;
  return mapCoder(holderSignaturesCoder, encodeHolderSignatures, (encoded) =>
    holderSignaturesCoder.decode(encoded),
  );
}

export function encodeHolderSignatures(signatures: Decoded<typeof holderSignaturesCoder>) {
  if (signatures.length > MAX_HOLDERS) throw new Error(`there are over ${MAX_HOLDERS} signatures`);
  return holderSignaturesCoder.encode(signatures);
}

/** Codes `fields` between a wallet's key and its signature. */
export function createSignedCoder<Fields extends object>(fields: Coder<Fields>) {
  return wrap<{ signer: WalletKey; signature: Uint8Array } & Fields>({
    encodeStream(writer, value) {
      walletKeyCoder.encodeStream(writer, value.signer);
      fields.encodeStream(writer, value);
      getSignatureCoder(value.signer).encodeStream(writer, value.signature);
    },
    decodeStream(reader) {
      const signer = walletKeyCoder.decodeStream(reader);
      const decoded = fields.decodeStream(reader);
      return { signer, ...decoded, signature: getSignatureCoder(signer).decodeStream(reader) };
    },
  });
}

export function listHolders(key: WalletKey): HolderKey[] {
  return key.kind === "threshold" ? key.holders : [key];
}

/** Mixed case must be the checksum of ERC-55. */
function parseEthereumAddress(digits: string): Uint8Array {
  const address = parseHex("the Ethereum address", digits, 20);
  const lowercase = digits.toLowerCase();
  const hashDigits = hex.encode(keccak_256(utf8ToBytes(lowercase)));
  const cased = lowercase.replace(/[a-f]/g, (digit, index: number) =>
    hashDigits.charAt(index) >= "8" ? digit.toUpperCase() : digit,
  );
  if ([lowercase, digits.toUpperCase(), cased].includes(digits)) return address;
  throw new Error("the Ethereum address is mistyped: its checksum is wrong");
}

function decodeKeyText(text: string): WalletKey {
  const [, scheme, digits = ""] = /^(ed25519:|p256:|threshold:|0x)(.*)$/.exec(text) ?? [];
  switch (scheme) {
    case "ed25519:":
      return { kind: "ed25519", key: parseHex("the key", digits, 32) };
    case "p256:":
      return { kind: "p256", key: p256.Point.fromHex(digits).toBytes(true) };
    case "0x":
      return { kind: "ethereum", key: parseEthereumAddress(digits) };
    case "threshold:":
      return walletKeyCoder.decode(
        concatBytes(Uint8Array.of(THRESHOLD_KEY_TAG), hex.decode(digits)),
      );
    default:
      throw new Error("expected ed25519:HEX, p256:HEX, threshold:HEX or 0xADDRESS");
  }
}

/**
 * Reads what `buttonwood public-key` prints. A P-256 point may be uncompressed. It refuses a key for
 * which nobody could sign.
 */
export function parseWalletKey(text: string): WalletKey {
  try {
    const walletKey = decodeKeyText(text.trim());
    for (const { kind, key } of listHolders(walletKey)) {
      if (kind === "p256") p256.Point.fromBytes(key);
      if (kind === "ethereum" && !key.some(Boolean)) throw new Error("an Ethereum address is 0");
      if (kind === "ed25519" && ed25519.Point.fromBytes(key, true).isSmallOrder()) {
        throw new Error("an Ed25519 key has small order");
      }
    }
    return walletKey;
  } catch (cause) {
    const reason = `the wallet key is not valid: ${describeError(cause)}`;
    throw new ButtonwoodError("INVALID_ARGUMENT", reason, { cause });
  }
}
