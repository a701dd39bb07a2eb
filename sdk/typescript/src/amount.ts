// Exact conversion between base units and decimal text.

import { ButtonwoodError, checkProof } from "./error.js";

export const MAX_AMOUNT = 2n ** 128n - 1n;
/** 10^38 is the largest power of ten that fits an amount. */
const MAX_DECIMALS = 38;
const MAX_AMOUNT_TEXT_LENGTH = 128;

function checkDecimals(decimals: number): void {
  if (Number.isInteger(decimals) && decimals >= 0 && decimals <= MAX_DECIMALS) return;
  const reason = `decimals is ${decimals}; expected an integer from 0 to ${MAX_DECIMALS}`;
  throw new ButtonwoodError("INVALID_ARGUMENT", reason);
}

/** Returns `amount` if it is a bigint that fits a `u128`. */
export function checkAmount(amount: unknown): bigint {
  if (typeof amount === "bigint" && amount >= 0n && amount <= MAX_AMOUNT) return amount;
  const reason = `amount ${String(amount)} (${typeof amount}) is not a bigint from 0 to 2^128 - 1`;
  throw new ButtonwoodError("INVALID_AMOUNT", reason);
}

/** Converts text such as `"1.5"` to base units. It never rounds, and refuses a `number`. */
export function parseAmount(text: string, decimals: number): bigint {
  checkDecimals(decimals);
  if (typeof text !== "string" || text.length > MAX_AMOUNT_TEXT_LENGTH) {
    const reason = `expected a string of at most ${MAX_AMOUNT_TEXT_LENGTH} characters as the amount`;
    throw new ButtonwoodError("INVALID_AMOUNT", reason);
  }
  const [, whole, fraction = ""] = /^(\d+)(?:\.(\d+))?$/.exec(text.trim()) ?? [];
  if (whole === undefined) {
    const reason = `amount ${JSON.stringify(text)} is not digits with an optional decimal point`;
    throw new ButtonwoodError("INVALID_AMOUNT", reason);
  }
  if (/[1-9]/.test(fraction.slice(decimals))) {
    const reason = `amount ${JSON.stringify(text)} has more than ${decimals} decimals`;
    throw new ButtonwoodError("INVALID_AMOUNT", reason);
  }
  return checkAmount(BigInt(whole + fraction.slice(0, decimals).padEnd(decimals, "0")));
}

/** Reads an amount of a response, where a malformed one is the server's error. */
export function readAmount(text: string): bigint {
  checkProof(/^\d{1,39}$/.test(text), "an amount is not 1 to 39 decimal digits");
  return BigInt(text);
}

/** Converts base units to decimal text without trailing zeros. */
export function formatAmount(amount: bigint, decimals: number): string {
  checkDecimals(decimals);
  const digits = String(checkAmount(amount)).padStart(decimals + 1, "0");
  const pointIndex = digits.length - decimals;
  const fraction = digits.slice(pointIndex).replace(/0+$/, "");
  return digits.slice(0, pointIndex) + (fraction && `.${fraction}`);
}
