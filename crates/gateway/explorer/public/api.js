// Requests to the gateway that served the page.

/** @import { ErrorBody, Responses, Summary } from "./types.js" */

/** Above the 16 s that the gateway waits for a chain, so that its own error arrives first. */
const CALL_TIMEOUT_MS = 20_000;
const SUMMARY_TIMEOUT_MS = 6_000;

/** The same request would fail again. */
export class FinalError extends Error {}

/**
 * @param {string} path
 * @param {RequestInit & { signal: AbortSignal }} options
 * @param {number} timeoutMs
 * @returns {Promise<unknown>}
 */
async function fetchJson(path, options, timeoutMs) {
  const signal = AbortSignal.any([options.signal, AbortSignal.timeout(timeoutMs)]);
  let response;
  /** @type {unknown} */
  let body;
  try {
    response = await fetch(path, { ...options, signal, cache: "no-store" });
    body = await response.json();
  } catch (cause) {
    const detail = response?.ok === false ? ` (HTTP ${response.status})` : "";
    throw new Error(`the gateway does not answer${detail}`, { cause });
  }
  if (response.ok) return body;
  const error = /** @type {ErrorBody | null} */ (body);
  const detail = error?.details?.[0]?.debug;
  const message = detail?.message ?? error?.message ?? `HTTP ${response.status}`;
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
  return /** @type {Responses[Method]} */ (await fetchJson(path, options, CALL_TIMEOUT_MS));
}

/** @param {AbortSignal} signal */
export async function fetchSummary(signal) {
  return /** @type {Summary} */ (await fetchJson("summary.json", { signal }, SUMMARY_TIMEOUT_MS));
}
