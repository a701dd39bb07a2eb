// Shows the payments that their sender has not signed: returns, refunds and sweeps.

/** @import { Payment } from "./types.js" */
import { createChainLink, createElement, createTransferLink, createWalletLink } from "./dom.js";

const REFUND_REASON = "RETURN_REASON_RETIRED_DESTINATION";
const REASONS = new Map([
  ["RETURN_REASON_UNACCEPTED_TOKEN", "the destination does not accept the token"],
  ["RETURN_REASON_BELOW_MINIMUM", "the amount is below the destination's minimum"],
  ["RETURN_REASON_BLOCKED_RECIPIENT", "the recipient's wallet is blocked"],
  ["RETURN_REASON_UNOPENED_RECIPIENT", "the recipient's wallet is not open"],
  ["RETURN_REASON_EXPIRED", "the deadline has passed"],
  ["RETURN_REASON_BLOCKED_SOURCE", "the destination blocks the source chain"],
  [REFUND_REASON, "the destination is retired"],
]);

/** @param {string} reason */
export function describeReturnReason(reason) {
  return REASONS.get(reason) ?? reason;
}

/** @param {Payment} payment */
export function isReturn({ terms }) {
  return terms?.returnReason !== undefined;
}

/** @param {Payment} payment */
export function isRefund({ terms }) {
  return terms?.returnReason === REFUND_REASON;
}

/**
 * A return has no operation of its own, so its link leads to the transfer that it gives back. A sweep
 * does not name the token authority that has signed it.
 * @param {Payment} payment
 */
export function createPaymentLink(payment) {
  if (payment.terms?.sweep) return createElement("span", {}, "Sweep");
  const original = { ...payment, source: payment.destination, sender: payment.recipient };
  return createTransferLink(isReturn(payment) ? original : payment);
}

/** @param {Payment} payment */
export function createSenderLink({ sender, source, terms }) {
  if (terms?.returnReason === undefined) return createWalletLink(sender, source);
  const title = describeReturnReason(terms.returnReason);
  const label = terms.returnReason === REFUND_REASON ? "Refunded by " : "Returned by ";
  return createElement("span", { title }, label, createChainLink(source));
}
