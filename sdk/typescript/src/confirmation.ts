// Accepts an operation's final error only with its chain's signature. A server could otherwise
// execute an operation and report that it never will, so that the user pays again.

import { randomBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import type { Service } from "./caller.js";
import { ButtonwoodError, checkProof, classifyAttemptError } from "./error.js";
import { type Answer, verifyAnswer } from "./protocol/answers.js";
import { type OperationReceipt, verifyOperationReceipt } from "./protocol/receipts.js";
import { findRefusalTimeMs } from "./signing-times.js";
import type { Verifier } from "./verifier.js";
import { decodeSignedOperation } from "./wallet.js";

export function generateAnswerNonce(): string {
  return hex.encode(randomBytes(16));
}

/** Submits `encoded` again. Returns its receipt or its signed final error, and throws no final error. */
export async function fetchOutcome(
  service: Service,
  verifier: Verifier,
  { encoded, refuseUntilMs }: { encoded: Uint8Array; refuseUntilMs: bigint },
  reported: ButtonwoodError,
  signal: AbortSignal,
): Promise<OperationReceipt | ButtonwoodError> {
  const signed = decodeSignedOperation(encoded);
  const { chain } = signed.operation;
  const request = { chain, encoded, refuseUntilMs, answerNonce: generateAnswerNonce() };
  try {
    const response = await service.confirmOperation(request, { signal });
    return await verifier.verify(service, (registry) => {
      if (!response.error) return verifyOperationReceipt(registry, response.encodedReceipt, signed);
      const { code, message } = response.error;
      const refusal = { operation: encoded, code, message };
      const answer: Answer =
        refuseUntilMs === 0n
          ? { kind: "refusal", ...refusal }
          : { kind: "extendedRefusal", refuseUntilMs, ...refusal };
      verifyAnswer(registry, request, answer, response.encodedSignature);
      // A chain records only a refusal's code and time, so only its first answer has the cause.
      const isSameRefusal =
        code === reported.code &&
        findRefusalTimeMs(message) === refuseUntilMs &&
        findRefusalTimeMs(reported.reason) === undefined;
      return new ButtonwoodError(code, isSameRefusal ? reported.reason : message);
    });
  } catch (thrown) {
    const { retriable, message } = classifyAttemptError(thrown, "the server");
    checkProof(retriable, `no chain has signed the error ${message}`);
    throw thrown;
  }
}
