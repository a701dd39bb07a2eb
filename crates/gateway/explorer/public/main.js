// Shows the page that the URL's fragment names, and turns a search into such a URL.

import { createChainPage } from "./chain.js";
import { buildRoute, createAlert, createElement } from "./dom.js";
import { createOverviewPage } from "./overview.js";
import { createStatementPage } from "./statement.js";
import { createTransferPage, createTransferSearchPage } from "./transfer.js";
import { createWalletPage } from "./wallet.js";

const page = /** @type {HTMLElement} */ (document.getElementById("page"));
const searchForm = /** @type {HTMLFormElement} */ (document.getElementById("search"));
const searchInput = /** @type {HTMLInputElement} */ (document.getElementById("query"));

/** Ends the current page's requests and polling. */
let pageLifetime = new AbortController();

/** @param {string | null} text */
function parseChain(text) {
  return text !== null && /^\d{1,9}$/.test(text) ? Number(text) : undefined;
}

/** Also reads a UUID, which has the same 32 digits. @param {string} text In lower case. */
function parseTransferId(text) {
  const isUuid = /^\w{8}(-\w{4}){3}-\w{12}$/.test(text);
  return /^(?:0x)?([0-9a-f]{32})$/.exec(isUuid ? text.replaceAll("-", "") : text)?.[1];
}

/** @param {string} query */
function findSearchRoute(query) {
  const text = query.toLowerCase();
  const chain = parseChain(text.replace(/^chain[\s-]*/, ""));
  const transferId = parseTransferId(text);
  if (chain !== undefined) return buildRoute(["chain", chain]);
  if (transferId !== undefined) return buildRoute(["transfer", transferId]);
  if (/^bw1[0-9a-z]+$/.test(text)) return buildRoute(["wallet", text]);
  return buildRoute(["search"], { query });
}

/** @param {string} message */
function createNotFoundPage(message) {
  return [createElement("h1", {}, "Not found"), createAlert(message)];
}

/** Returns what is wrong with the first malformed number. @param {URLSearchParams} parameters */
function findParameterError(parameters) {
  for (const [name, value] of parameters) {
    if (name === "height" && !/^0*[1-9]\d{0,17}$/.test(value))
      return `“${value}” is not a height: heights are whole numbers from 1.`;
    if (["chain", "source"].includes(name) && parseChain(value) === undefined)
      return `“${value}” is not a chain number.`;
  }
  return undefined;
}

/**
 * @param {string} fragment
 * @param {AbortSignal} signal
 */
function createPage(fragment, signal) {
  const [, kind = "", name = "", query] = /^#?\/?([^/?]*)\/?([^?]*)\??(.*)$/.exec(fragment) ?? [];
  const parameters = new URLSearchParams(query);
  const identifier = name.toLowerCase();
  const chain = parseChain(name);
  const parameterError = findParameterError(parameters);
  if (parameterError !== undefined) return createNotFoundPage(parameterError);
  if (kind === "") return createOverviewPage(signal);
  if (kind === "chain" && chain !== undefined) {
    return createChainPage(chain, parameters.get("height") ?? undefined, signal);
  }
  if (kind === "statement" && chain !== undefined) {
    return createStatementPage(chain, parameters, signal);
  }
  if (kind === "wallet") {
    const reference = parameters.get("reference") ?? "";
    return createWalletPage(identifier, parseChain(parameters.get("chain")), reference, signal);
  }
  if (kind === "transfer") {
    const [source, sender] = [parseChain(parameters.get("source")), parameters.get("sender")];
    const transferId = parseTransferId(identifier);
    if (transferId === undefined)
      return createNotFoundPage(
        `“${name}” is not a transfer id (32 hexadecimal digits or a UUID). The link may be truncated.`,
      );
    if (source === undefined || sender === null)
      return createTransferSearchPage(transferId, signal);
    return createTransferPage({ transferId, source, sender }, signal);
  }
  const message =
    kind === "search"
      ? `“${parameters.get("query") ?? ""}” is not a transfer id (32 hexadecimal digits or a UUID), an address (bw1…) or a chain number.`
      : "The explorer has no such page.";
  return createNotFoundPage(message);
}

function showPage() {
  pageLifetime.abort();
  pageLifetime = new AbortController();
  page.replaceChildren(...createPage(location.hash, pageLifetime.signal));
  document.title = `${page.querySelector("h1")?.textContent ?? ""} · Buttonwood explorer`;
}

/** Loads the page again if it is the current one. @param {string} route */
function openRoute(route) {
  if (route === location.hash) showPage();
  else location.hash = route;
}

searchForm.addEventListener("submit", (event) => {
  event.preventDefault();
  const query = searchInput.value.trim();
  if (query !== "") openRoute(findSearchRoute(query));
});
page.addEventListener("click", ({ target, ctrlKey, metaKey, shiftKey }) => {
  const link = target instanceof Element ? target.closest("a") : null;
  if (link?.hash === location.hash && !(ctrlKey || metaKey || shiftKey)) showPage();
});
document.addEventListener("keydown", (event) => {
  if (event.key !== "/" || event.target instanceof HTMLInputElement) return;
  event.preventDefault();
  searchInput.focus();
  searchInput.select();
});
window.addEventListener("hashchange", () => {
  showPage();
  page.focus({ preventScroll: true });
  window.scrollTo(0, 0);
});
showPage();
