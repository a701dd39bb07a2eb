// Borsh building blocks, and the values that have a text form.

import { bech32m, hex } from "@scure/base";
import { isBytes } from "@noble/hashes/utils.js";
import * as packed from "micro-packed";
import { checkAmount } from "../amount.js";
import { ButtonwoodError, checkProof, describeError } from "../error.js";

const ADDRESS_PREFIX = "bw";
const ADDRESS_BYTES = 20;
export const HASH_BYTES = 32;
/** The latest that this package can decode. */
export const PROTOCOL_VERSION = 2;
export const SIGNATURE_BYTES = 64;

export type Coder<T> = packed.CoderType<T>;
export type Decoded<C> = packed.UnwrapCoder<C>;

export function createListCoder<T>(item: Coder<T>): Coder<T[]> {
  return packed.array(packed.U32LE, item);
}

/** The library's own result type becomes `any` in nested fields of the emitted declarations. */
export const createStructCoder = packed.struct as <Fields extends Record<string, unknown>>(
  fields: Fields,
) => Coder<{ [Name in keyof Fields]: Decoded<Fields[Name]> }>;

type Variant<Variants> = {
  [Kind in keyof Variants]: { kind: Kind } & Decoded<Variants[Kind]>;
}[keyof Variants];

/** A variant's index is its position in `variants`. Its value is its fields plus `kind`. */
export function createEnumCoder<Variants extends Record<string, unknown>>(
  variants: Variants,
): Coder<Variant<Variants>> {
  const entries = Object.entries(variants) as [string, Coder<object>][];
  return packed.wrap({
    encodeStream(writer, value) {
      const index = entries.findIndex(([kind]) => kind === value.kind);
      const entry = entries[index];
      if (!entry) {
        const kinds = Object.keys(variants).join(", ");
        throw new Error(`kind ${String(value.kind)} is not one of ${kinds}`);
      }
      writer.byte(index);
      entry[1].encodeStream(writer, value);
    },
    decodeStream(reader) {
      const index = reader.byte();
      const entry = entries[index];
      if (!entry) throw new Error(`unknown variant index ${index}`);
      return { kind: entry[0], ...entry[1].decodeStream(reader) } as Variant<Variants>;
    },
  });
}

/** `format` runs after decoding, and `parse` before encoding. */
export function mapCoder<Wire, Value>(
  inner: Coder<Wire>,
  format: (wire: Wire) => Value,
  parse: (value: Value) => Wire,
): Coder<Value> {
  return packed.wrap({
    encodeStream: (writer, value) => {
      inner.encodeStream(writer, parse(value));
    },
    decodeStream: (reader) => format(inner.decodeStream(reader)),
  });
}

/** A value that is present exactly if the next byte is `tag`, which what follows it never starts with. */
export function createTaggedCoder<T>(tag: number, inner: Coder<T>): Coder<T | undefined> {
  return packed.wrap({
    encodeStream(writer, value) {
      if (value === undefined) return;
      writer.byte(tag);
      inner.encodeStream(writer, value);
    },
    decodeStream(reader) {
      if (reader.byte(true) !== tag) return undefined;
      reader.byte();
      return inner.decodeStream(reader);
    },
  });
}

export function formatAddress(bytes: Uint8Array): string {
  return bech32m.encode(ADDRESS_PREFIX, bech32m.toWords(bytes.subarray(0, ADDRESS_BYTES)));
}

function parseAddress(text: string): Uint8Array {
  try {
    const { prefix, bytes } = bech32m.decodeToBytes(text.trim().toLowerCase());
    if (prefix === ADDRESS_PREFIX && bytes.length === ADDRESS_BYTES) return bytes;
  } catch {
    // The library's message is dropped: it suggests the checksum that would make a typo valid.
  }
  const reason = `address ${JSON.stringify(text)} is not 20 bytes of bech32m with the prefix bw`;
  throw new ButtonwoodError("INVALID_ADDRESS", reason);
}

/** Returns the lowercase form that receipts and deposits use, or throws `INVALID_ADDRESS`. */
export function normalizeAddress(text: string): string {
  return formatAddress(parseAddress(text));
}

/** The error never quotes `text`, which may be a secret. */
export function parseHex(name: string, text: string, byteCount: number): Uint8Array {
  const digits = typeof text === "string" ? text.trim() : "";
  if (digits.length === 2 * byteCount && /^[0-9a-f]*$/i.test(digits)) return hex.decode(digits);
  const reason = `${name} is not ${2 * byteCount} hexadecimal digits`;
  throw new ButtonwoodError("INVALID_ARGUMENT", reason);
}

function parseToken(text: string): { issuer: number; index: number } {
  const match = /^\s*(\d{1,10}):(\d{1,10})\s*$/.exec(text);
  if (match) return { issuer: Number(match[1]), index: Number(match[2]) };
  const reason = `token ${JSON.stringify(text)} is not of the form issuer:index, such as 3:0`;
  throw new ButtonwoodError("INVALID_ARGUMENT", reason);
}

export type ClaimMode = "automatic" | "manual";

export const hashCoder: Coder<Uint8Array> = packed.bytes(HASH_BYTES);
export const publicKeyCoder: Coder<Uint8Array> = packed.bytes(32);
export const signatureCoder: Coder<Uint8Array> = packed.bytes(SIGNATURE_BYTES);
export const proofCoder = createListCoder(hashCoder);
export const amountCoder = mapCoder(packed.U128LE, (amount) => amount, checkAmount);
export const addressCoder = mapCoder(packed.bytes(ADDRESS_BYTES), formatAddress, parseAddress);
export function createIdCoder(name: string): Coder<string> {
  return mapCoder(
    packed.bytes(16),
    (bytes) => hex.encode(bytes),
    (text) => parseHex(name, text, 16),
  );
}
export const transferIdCoder = createIdCoder("transferId");
export const tokenCoder = mapCoder(
  packed.struct({ issuer: packed.U32LE, index: packed.U32LE }),
  ({ issuer, index }) => `${issuer}:${index}`,
  parseToken,
);

export function normalizeToken(text: string): string {
  return tokenCoder.decode(encodeValue(tokenCoder, text));
}

/** Protobuf also accepts a number or string here, which would never equal a decoded value. */
export function checkBigint(name: string, value: unknown): void {
  if (typeof value === "bigint") return;
  throw new ButtonwoodError("INVALID_ARGUMENT", `${name} is a ${typeof value}; expected a bigint`);
}

/** Encodes a caller's value. A missing or out-of-range field is an `INVALID_ARGUMENT`. */
export function encodeValue<T>(coder: Coder<T>, value: T): Uint8Array {
  try {
    return coder.encode(value);
  } catch (cause) {
    if (cause instanceof ButtonwoodError) throw cause;
    throw new ButtonwoodError("INVALID_ARGUMENT", describeError(cause), { cause });
  }
}

/** Returns untrusted `value` if it is a `Uint8Array`, of `byteCount` bytes if that is given. */
export function checkBytes(name: string, value: unknown, byteCount?: number): Uint8Array {
  checkProof(isBytes(value), `${name} is not a Uint8Array`);
  if (byteCount === undefined || value.length === byteCount) return value;
  const reason = `${name} has ${value.length} bytes; expected ${byteCount}`;
  throw new ButtonwoodError("VERIFICATION_FAILED", reason);
}

/** Decodes untrusted bytes. Missing and trailing bytes are errors. */
export function decodeValue<T>(coder: Coder<T>, bytes: Uint8Array): T {
  return convertUntrusted(() => coder.decode(checkBytes("the input", bytes)));
}

/** Encodes a value that is being verified. A field of the wrong length or type fails that. */
export function encodeUntrusted<T>(coder: Coder<T>, value: T): Uint8Array {
  return convertUntrusted(() => coder.encode(value));
}

function convertUntrusted<T>(convert: () => T): T {
  try {
    return convert();
  } catch (cause) {
    const reason = `malformed encoding: ${describeError(cause)}`;
    throw new ButtonwoodError("VERIFICATION_FAILED", reason, { cause });
  }
}
