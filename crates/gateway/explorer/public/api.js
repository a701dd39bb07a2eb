// Requests to the gateway that served the page.

/** @import { ErrorBody, Responses, Summary } from "./types.js" */
import { getAuthorization, showKeyForm } from "./api-key.js";

/** Above the 16 s that the gateway waits for a chain, so that its own error arrives first. */
const CALL_TIMEOUT_MS = 20_000;
const SUMMARY_TIMEOUT_MS = 6_000;

/** A running chain answers sooner. */
const CLOSED_CHAIN_TIMEOUT_MS = 2_500;

/** As of the latest summary. @type {Set<number>} */
let closedChains = new Set();

/** The same request would fail again. */
export class FinalError extends Error {}

/** The gateway has refused the API key, or its absence. */
export class AccessError extends FinalError {}

/** The API key is not for the request's chain. */
export class ScopeError extends AccessError {}

/**
 * @param {string} path
 * @param {Omit<RequestInit, "headers"> & { headers?: Record<string, string>, signal: AbortSignal }} options
 * @param {number} timeoutMs
 * @returns {Promise<unknown>}
 */
async function fetchJson(path, options, timeoutMs) {
  const signal = AbortSignal.any([options.signal, AbortSignal.timeout(timeoutMs)]);
  const headers = { ...options.headers, ...getAuthorization() };
  let response;
  /** @type {unknown} */
  let body;
  try {
    response = await fetch(path, { ...options, headers, signal, cache: "no-store" });
    body = await response.json();
  } catch (cause) {
    const detail = response?.ok === false ? ` (HTTP ${response.status})` : "";
    throw new Error(`the gateway does not answer${detail}`, { cause });
  }
  if (response.ok) return body;
  const error = /** @type {ErrorBody | null} */ (body);
  const detail = error?.details?.[0]?.debug;
  const message = detail?.message ?? error?.message ?? `HTTP ${response.status}`;
  if ([401, 403].includes(response.status)) {
    showKeyForm();
    if (response.status === 403) throw new ScopeError(message);
    const hasKey = "authorization" in headers;
    throw new AccessError(`the gateway ${hasKey ? "does not accept this" : "needs an"} API key`);
  }
  throw detail?.retriable === false ? new FinalError(message) : new Error(message);
}

/**
 * @template {keyof Responses} Method
 * @param {Method} method
 * @param {object} request
 * @param {AbortSignal} signal
 */
export async function callApi(method, request, signal) {
  const headers = { "content-type": "application/json" };
  const options = { method: "POST", headers, body: JSON.stringify(request), signal };
  const path = `../buttonwood.v1.Buttonwood/${method}`;
  const { source, chain = source } = /** @type {{ chain?: number, source?: number }} */ (request);
  const closure = new AbortController();
  const timer = setInterval(() => {
    if (chain !== undefined && isChainClosed(chain)) closure.abort();
  }, CLOSED_CHAIN_TIMEOUT_MS);
  options.signal = AbortSignal.any([signal, closure.signal]);
  try {
    return /** @type {Responses[Method]} */ (await fetchJson(path, options, CALL_TIMEOUT_MS));
  } catch (cause) {
    if (!closure.signal.aborted) throw cause;
    throw new Error(`chain ${String(chain)} is closed, and does not answer`, { cause });
  } finally {
    clearInterval(timer);
  }
}

/** @param {number} chain */
export function isChainClosed(chain) {
  return closedChains.has(chain);
}

/** @param {AbortSignal} signal */
export async function fetchSummary(signal) {
  const response = await fetchJson("summary.json", { signal }, SUMMARY_TIMEOUT_MS);
  const summary = /** @type {Summary} */ (response);
  const isClosed = summary.chains.map(([, , , , , , problems]) =>
    problems.some(([kind]) => kind === "closed"),
  );
  closedChains = new Set([...isClosed.keys()].filter((chain) => isClosed[chain]));
  return summary;
}
