// Shows amounts in the decimals of the registry's token listings.

/** @import { TokenListing } from "./types.js" */
import { callApi } from "./api.js";
import { createElement } from "./dom.js";
import { formatAmount } from "./format.js";

/** A listing never changes, so one is kept for as long as the page is open. */
const listings = /** @type {Map<string, TokenListing>} */ (new Map());
/** An unlisted token may get a listing, which is looked for at most once in this time. */
const MIN_REFRESH_INTERVAL_MS = 10_000;
let refreshedAtMs = -Infinity;

/**
 * Call it before `createAmount` for the tokens of `items`.
 * @param {{ token: string }[]} items
 * @param {AbortSignal} signal
 */
export async function loadListings(items, signal) {
  if (items.every(({ token }) => listings.has(token))) return;
  if (performance.now() - refreshedAtMs < MIN_REFRESH_INTERVAL_MS) return;
  const { listedTokens = [] } = await callApi("GetNetworkInfo", {}, signal);
  for (const listing of listedTokens) listings.set(listing.token, listing);
  refreshedAtMs = performance.now();
}

/** @param {string} token */
export function describeToken(token) {
  return `${listings.get(token)?.symbol ?? "Unlisted"} (${token})`;
}

/** @param {{ token: string, amount: string }} value */
export function createAmount({ token, amount }) {
  const listing = listings.get(token);
  const text = listing
    ? `${formatAmount(amount, listing.decimals)} ${listing.symbol}`
    : `${formatAmount(amount, 0)} base units of ${token}`;
  return createElement("span", { title: `${amount} base units of token ${token}` }, text);
}
