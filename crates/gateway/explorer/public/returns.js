// Shows returns: the payments with which a destination gives a transfer back to its sender.

/** @import { Payment } from "./types.js" */
import { createChainLink, createElement, createTransferLink, createWalletLink } from "./dom.js";

const REASONS = new Map([
  ["RETURN_REASON_UNACCEPTED_TOKEN", "the destination does not accept the token"],
  ["RETURN_REASON_BELOW_MINIMUM", "the amount is below the destination's minimum"],
  ["RETURN_REASON_BLOCKED_RECIPIENT", "the recipient's wallet is blocked"],
  ["RETURN_REASON_UNOPENED_RECIPIENT", "the recipient's wallet is not open"],
  ["RETURN_REASON_EXPIRED", "the deadline has passed"],
  ["RETURN_REASON_BLOCKED_SOURCE", "the destination blocks the source chain"],
]);

/** @param {string} reason */
export function describeReturnReason(reason) {
  return REASONS.get(reason) ?? reason;
}

/** @param {Payment} payment */
export function isReturn({ terms }) {
  return terms?.returnReason !== undefined;
}

/**
 * A return has no operation of its own, so its link leads to the transfer that it gives back.
 * @param {Payment} payment
 */
export function createPaymentLink(payment) {
  const original = { ...payment, source: payment.destination, sender: payment.recipient };
  return createTransferLink(isReturn(payment) ? original : payment);
}

/** @param {Payment} payment */
export function createSenderLink({ sender, source, terms }) {
  if (terms?.returnReason === undefined) return createWalletLink(sender, source);
  const title = describeReturnReason(terms.returnReason);
  return createElement("span", { title }, "Returned by ", createChainLink(source));
}
