// The SDK's one error class, and conversions to it.

import { ConnectError } from "@connectrpc/connect";
import {
  type Error as ErrorMessage,
  ErrorSchema,
  ReturnReason,
} from "./generated/buttonwood/v1/types_pb.js";
import type { ReturnReceipt } from "./protocol/receipts.js";

/** Bounds how long a server, which may lie, can make a client wait. */
const MAX_RETRY_AFTER_MS = 5000;

interface Details {
  retriable?: boolean;
  retryAfterMs?: number;
  serverOverloaded?: boolean;
  returnReceipt?: ReturnReceipt;
}

export class ButtonwoodError extends Error {
  override readonly name = "ButtonwoodError";
  /** A stable name, such as `INSUFFICIENT_BALANCE`. */
  readonly code: string;
  /** If true, the outcome of an operation is unknown: submit the same operation again. */
  readonly retriable: boolean;
  /** How long the server asks a caller to wait before a retry, or 0. */
  readonly retryAfterMs: number;
  /** Whether the overload is one gateway's own, so that another may accept the call at once. */
  readonly serverOverloaded: boolean;
  /** The message without the code. */
  readonly reason: string;
  /** With `TRANSFER_RETURNED`, the verified proof that the exit is never credited. */
  readonly returnReceipt: ReturnReceipt | undefined;

  constructor(code: string, reason: string, options: ErrorOptions & Details = {}) {
    super(`${code}: ${reason}`, options);
    this.code = code;
    this.reason = reason;
    this.retriable = options.retriable ?? false;
    this.retryAfterMs = Math.min(options.retryAfterMs ?? 0, MAX_RETRY_AFTER_MS);
    this.serverOverloaded = options.serverOverloaded ?? false;
    this.returnReceipt = options.returnReceipt;
  }
}

export function createReturnedError(returnReceipt: ReturnReceipt): ButtonwoodError {
  const { exit, reason } = returnReceipt;
  const subject = `position ${exit.position} of chain ${exit.source}`;
  const chain = reason === ReturnReason.RETIRED_DESTINATION ? exit.source : exit.destination;
  const message = `chain ${chain} has returned ${subject}: ${ReturnReason[reason]}`;
  return new ButtonwoodError("TRANSFER_RETURNED", message, { returnReceipt });
}

export function describeError(error: unknown): string {
  if (error instanceof ButtonwoodError) return error.reason;
  return error instanceof Error ? error.message : String(error);
}

export function createUnavailableError(reason: string, cause?: unknown): ButtonwoodError {
  return new ButtonwoodError("UNAVAILABLE", reason, { retriable: true, cause });
}

/** Returns `error` if it is a `ButtonwoodError`, and throws any other, such as an abort's reason. */
export function requireSdkError(error: unknown): ButtonwoodError {
  if (error instanceof ButtonwoodError) return error;
  throw error;
}

/** For the error of a read, which does not show that an operation never executes. */
export function throwAsRetriable(error: unknown): never {
  const { code, reason, retriable } = requireSdkError(error);
  throw retriable ? error : new ButtonwoodError(code, reason, { retriable: true, cause: error });
}

/** Throws `VERIFICATION_FAILED` with `reason` unless `isValid`. */
export function checkProof(isValid: boolean, reason: string): asserts isValid {
  if (!isValid) throw new ButtonwoodError("VERIFICATION_FAILED", reason);
}

/** An error is final only if the server says so. */
export function readErrorMessage(error: ErrorMessage): ButtonwoodError {
  const { code, message, retryAfterMs, serverOverloaded } = error;
  // A sender may pay again after this code, so only a verified receipt yields it.
  if (code === "TRANSFER_RETURNED") {
    const reason = `the server reports a return without a proof: ${message}`;
    return new ButtonwoodError("INVALID_RESPONSE", reason, { retriable: true });
  }
  const retriable = error.retriable !== false;
  return new ButtonwoodError(code, message, { retriable, retryAfterMs, serverOverloaded });
}

/**
 * Classifies what an attempt threw. Neither a transport failure nor an invalid response says whether
 * the request executed, so both are retriable.
 */
export function classifyAttemptError(error: unknown, url: string): ButtonwoodError {
  if (error instanceof ConnectError) {
    const [detail] = error.findDetails(ErrorSchema);
    if (detail) return readErrorMessage(detail);
    // Connect marks a request that does not fit the schema, and was never sent, only by this prefix.
    if (error.rawMessage.startsWith("serialize binary:")) {
      return new ButtonwoodError("INVALID_ARGUMENT", error.rawMessage, { cause: error });
    }
    // Node.js says only "fetch failed", and has the TLS or socket error as that error's cause.
    const socketError = error.cause instanceof Error ? error.cause.cause : undefined;
    const suffix = socketError instanceof Error ? `: ${socketError.message}` : "";
    return createUnavailableError(`no answer from ${url}: ${error.rawMessage}${suffix}`, error);
  }
  if (error instanceof ButtonwoodError && error.code !== "VERIFICATION_FAILED") return error;
  const reason = `the response of ${url} is invalid: ${describeError(error)}`;
  return new ButtonwoodError("INVALID_RESPONSE", reason, { retriable: true, cause: error });
}
