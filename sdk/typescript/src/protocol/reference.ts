// A payment's reference, and the flags that announce it.

import * as packed from "micro-packed";
import { ButtonwoodError } from "../error.js";
import type { ClaimMode, Coder } from "./values.js";

const MAX_REFERENCE_BYTES = 64;
const MANUAL_FLAG = 1;
const REFERENCE_FLAG = 4;
/** An unpaired surrogate has no UTF-8 form. */
const NON_TEXT_PATTERN = /[\p{Cc}\p{Cs}\u2028\u2029\ufffe\uffff]/u;

const encoder = new TextEncoder();
const decoder = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });

function checkReference(text: string, byteCount: number): string {
  const isValid = byteCount >= 1 && byteCount <= MAX_REFERENCE_BYTES;
  if (typeof text === "string" && isValid && !NON_TEXT_PATTERN.test(text)) return text;
  const reason = `reference is not 1 to ${MAX_REFERENCE_BYTES} bytes of UTF-8 without control characters or line breaks`;
  throw new ButtonwoodError("INVALID_ARGUMENT", reason);
}

export const referenceCoder: Coder<string> = packed.wrap({
  encodeStream(writer, text) {
    const bytes = encoder.encode(text);
    checkReference(text, bytes.length);
    writer.byte(bytes.length);
    writer.bytes(bytes);
  },
  decodeStream(reader) {
    const bytes = reader.bytes(reader.byte());
    return checkReference(decoder.decode(bytes), bytes.length);
  },
});

export interface OptionalReference {
  /** The sender's public text, such as an invoice number. Escape it before you display it. */
  reference?: string | undefined;
}

/** Appends the flags of a payment or an output to its `fixed` fields. */
export function appendFlaggedFields<Fields extends object>(
  fixed: Coder<Fields>,
): Coder<Fields & { claimMode: ClaimMode } & OptionalReference> {
  return packed.wrap({
    encodeStream(writer, value) {
      const { claimMode, reference } = value;
      const flags = ["automatic", "manual"].indexOf(claimMode);
      if (flags < 0) throw new Error(`claimMode ${claimMode} is not automatic or manual`);
      fixed.encodeStream(writer, value);
      writer.byte(reference === undefined ? flags : flags | REFERENCE_FLAG);
      if (reference !== undefined) referenceCoder.encodeStream(writer, reference);
    },
    decodeStream(reader) {
      const fields = fixed.decodeStream(reader);
      const flags = reader.byte();
      if (flags & ~(MANUAL_FLAG | REFERENCE_FLAG)) throw new Error(`unknown flags ${flags}`);
      const claimMode: ClaimMode = flags & MANUAL_FLAG ? "manual" : "automatic";
      const value = Object.assign(fields, { claimMode });
      return flags & REFERENCE_FLAG
        ? { ...value, reference: referenceCoder.decodeStream(reader) }
        : value;
    },
  });
}
