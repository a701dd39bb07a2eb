// The optional fields of a payment or an output, and the flags that announce them.

import * as packed from "micro-packed";
import { ButtonwoodError } from "../error.js";
import { ReturnReason } from "../proto.js";
import type { ClaimMode, Coder } from "./values.js";

const MAX_REFERENCE_BYTES = 64;
const MANUAL_FLAG = 1;
const DEADLINE_FLAG = 2;
const REFERENCE_FLAG = 4;
const RETURNABLE_FLAG = 8;
const RETURN_FLAG = 16;
const SWEEP_FLAG = 32;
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

export interface OutputTerms {
  /** The destination returns it to the sender instead of refusing it. */
  returnable?: boolean | undefined;
  /** It is returned unless it is credited this long after its debit. At least 120, with `returnable`. */
  lifetimeSeconds?: number | undefined;
  /** The token authority of a draining chain pays it from the recipient's own wallet, to the successor. */
  sweep?: true | undefined;
}

export interface PaymentTerms {
  returnable?: boolean | undefined;
  /** The last header timestamp at which the destination may credit it. */
  deadlineMs?: bigint | undefined;
  /** Only for a return or a refund: it gives back the exit at `position` of its own destination. */
  returnOf?: { position: bigint; reason: ReturnReason } | undefined;
  /** Its source's token authority has moved it from the same address. The transfer id is the authority's. */
  sweep?: true | undefined;
}

export const returnReasonCoder = packed.validate<ReturnReason>(packed.U8, (reason) => {
  if (reason in ReturnReason && reason !== ReturnReason.UNSPECIFIED) return reason;
  throw new Error(`unknown return reason ${reason}`);
});

/** An optional field, with the flag that announces it. */
type FlaggedField = [name: string, flag: number, coder: Coder<never>];

function createFlaggedField<T>(name: string, flag: number, coder: Coder<T>): FlaggedField {
  return [name, flag, coder as unknown as Coder<never>];
}

const referenceField = createFlaggedField("reference", REFERENCE_FLAG, referenceCoder);
const sweepField = createFlaggedField("sweep", SWEEP_FLAG, packed.constant(true));
const originCoder = packed.struct({ position: packed.U64LE, reason: returnReasonCoder });
const OUTPUT_FIELDS = [
  createFlaggedField("lifetimeSeconds", DEADLINE_FLAG, packed.U32LE),
  referenceField,
  sweepField,
];
const PAYMENT_FIELDS = [
  createFlaggedField("deadlineMs", DEADLINE_FLAG, packed.U64LE),
  referenceField,
  createFlaggedField("returnOf", RETURN_FLAG, originCoder),
  sweepField,
];

function checkFlags(flags: number, fields: FlaggedField[]): void {
  const known = fields.reduce((sum, [, flag]) => sum | flag, MANUAL_FLAG | RETURNABLE_FLAG);
  if (flags & ~known || (flags & RETURN_FLAG && flags & ~(RETURN_FLAG | REFERENCE_FLAG))) {
    throw new Error(`unknown flags ${flags}`);
  }
  if (flags & SWEEP_FLAG && flags & RETURNABLE_FLAG) throw new Error("a sweep is not returnable");
  if (flags & DEADLINE_FLAG && !(flags & RETURNABLE_FLAG)) {
    throw new Error("a lifetime or a deadline requires returnable");
  }
}

type Flagged<Fixed, Terms> = Fixed & { claimMode: ClaimMode } & OptionalReference & Terms;

function appendFlaggedFields<Fixed extends object, Terms extends { returnable?: unknown }>(
  fixed: Coder<Fixed>,
  fields: FlaggedField[],
): Coder<Flagged<Fixed, Terms>> {
  return packed.wrap({
    encodeStream(writer, value) {
      const { claimMode, returnable = false } = value;
      let flags = ["automatic", "manual"].indexOf(claimMode);
      if (flags < 0) throw new Error(`claimMode ${claimMode} is not automatic or manual`);
      if (typeof returnable !== "boolean") throw new Error("returnable is not a boolean");
      if (returnable) flags |= RETURNABLE_FLAG;
      const values = value as Record<string, unknown>;
      const presentFields = fields.filter(([name]) => values[name] !== undefined);
      for (const [, flag] of presentFields) flags |= flag;
      if (flags > MANUAL_FLAG) checkFlags(flags, fields);
      fixed.encodeStream(writer, value);
      writer.byte(flags);
      for (const [name, , coder] of presentFields)
        coder.encodeStream(writer, values[name] as never);
    },
    decodeStream(reader) {
      const value = fixed.decodeStream(reader) as Record<string, unknown>;
      const flags = reader.byte();
      value.claimMode = flags & MANUAL_FLAG ? "manual" : "automatic";
      if (flags > MANUAL_FLAG) {
        checkFlags(flags, fields);
        if (flags & RETURNABLE_FLAG) value.returnable = true;
        for (const [name, flag, coder] of fields) {
          if (flags & flag) value[name] = coder.decodeStream(reader);
        }
      }
      return value as Flagged<Fixed, Terms>;
    },
  });
}

export function appendOutputFields<Fixed extends object>(fixed: Coder<Fixed>) {
  return appendFlaggedFields<Fixed, OutputTerms>(fixed, OUTPUT_FIELDS);
}

export function appendPaymentFields<Fixed extends object>(fixed: Coder<Fixed>) {
  return appendFlaggedFields<Fixed, PaymentTerms>(fixed, PAYMENT_FIELDS);
}
