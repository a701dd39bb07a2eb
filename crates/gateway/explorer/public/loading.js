// The three ways to show data, each with its loading and error states: once, in pages, and live.

/** @import { Content } from "./dom.js" */
/** @import { ChainError, Page } from "./types.js" */
import { AccessError, FinalError } from "./api.js";
import { createAlert, createElement, createNote, createWarning, patchChildren } from "./dom.js";
import { formatError, formatTime } from "./format.js";

/** The API may return empty pages before the end. This many are read before the user is asked. */
const MAX_PAGES_PER_LOAD = 1_000;
const MAX_NAMED_CHAINS = 10;
/** A live view whose update takes longer than this is marked as stale meanwhile. */
const MAX_UPDATE_DURATION_MS = 3_000;
const RETRY_INTERVAL_MS = 3_000;
/** A search asks every chain, so the interval between its repeats grows to this. */
const MAX_SEARCH_INTERVAL_MS = 15_000;
const SEARCH_INTERVAL_FACTOR = 1.25;
const SEARCH_SCOPE_NOTE =
  "Chains that run other software are not searched. Ask their operators about transfers that were sent there.";
const DENIED_CHAINS_NOTE =
  "Only the chains of your API key were searched. The other chains may have more.";

/** @param {AccessError} error */
function createAccessAlert(error) {
  return createAlert(`Access denied: ${error.message}. Enter a key at the top of the page.`);
}

function createProgress() {
  return createElement("p", { class: "muted", role: "status" }, "Loading…");
}

/**
 * Replaces the contents of `container` with the result of `load`. Until that succeeds or fails for
 * good, it shows the error and tries again.
 * @param {HTMLElement} container
 * @param {AbortSignal} signal
 * @param {() => Promise<Content[]>} load
 */
async function fillContainer(container, signal, load) {
  do {
    try {
      container.replaceChildren(...(await load()));
      return;
    } catch (error) {
      if (error instanceof AccessError) {
        patchChildren(container, [createAccessAlert(error)]);
        return;
      }
      const advice = error instanceof FinalError ? "" : " Trying again…";
      patchChildren(container, [createAlert(`Cannot load this: ${formatError(error)}.${advice}`)]);
      if (error instanceof FinalError) return;
    }
  } while (await waitForRetry(signal, RETRY_INTERVAL_MS));
}

/**
 * @param {AbortSignal} signal
 * @param {() => Promise<Content[]>} load
 */
export function createLoadedView(signal, load) {
  const container = createElement("div", {}, createProgress());
  void fillContainer(container, signal, load);
  return container;
}

/**
 * @param {number[]} chains
 * @param {[singular: string, plural: string]} predicates
 */
function describeChains(chains, [singular, plural]) {
  const excessCount = chains.length - MAX_NAMED_CHAINS;
  const names = chains.slice(0, MAX_NAMED_CHAINS).join(", ");
  const rest = excessCount > 0 ? ` and ${excessCount} more` : "";
  if (chains.length === 0) return [];
  return [chains.length === 1 ? `chain ${names} ${singular}` : `chains ${names}${rest} ${plural}`];
}

/**
 * `NOT_FOUND` is the final error of a chain that is closed or runs other software.
 * @param {Map<number, ChainError>} errors By chain.
 */
function hasRetriableError(errors) {
  return [...errors.values()].some(({ code }) => code !== "NOT_FOUND");
}

/** @param {Map<number, ChainError>} errors By chain. */
function createIncompleteWarning(errors) {
  /** @param {(code: string) => boolean} isSelected */
  const listChains = (isSelected) =>
    [...errors].filter(([, { code }]) => isSelected(code)).map(([chain]) => chain);
  const stoppedChains = listChains((code) => code === "CHAIN_STOPPED");
  const silentChains = listChains((code) => code !== "CHAIN_STOPPED" && code !== "NOT_FOUND");
  const causes = [
    ...[...errors.values()]
      .filter(({ code }) => code === "NOT_FOUND")
      .map(({ message }) => message),
    ...describeChains(stoppedChains, ["is paused or stopped", "are paused or stopped"]),
    ...describeChains(silentChains, ["did not answer", "did not answer"]),
  ];
  const advice = hasRetriableError(errors) ? " Trying again…" : "";
  return createWarning(`The search is incomplete: ${causes.join(", and ")}.${advice}`);
}

/** @param {Set<number>} sources */
function createPartialSearchNote(sources) {
  const chains = [...sources].sort((left, right) => left - right);
  const subject = describeChains(chains, ["has", "have"]).join("");
  return createNote(
    `The list may be incomplete: ${subject} older transfers that were not searched. Enter a transfer's destination under “Another chain”.`,
  );
}

/**
 * Shows the first items of a listing, and further ones on request. It searches again for as long as
 * a chain's items are missing, because even a closed chain may answer later.
 * @template Item
 * @param {AbortSignal} signal
 * @param {object} listing
 * @param {(pageToken: string) => Promise<Page & { items: Item[] }>} listing.fetchPage
 * @param {(items: Item[]) => Node[]} listing.render Gets the items of all pages so far.
 * @param {string} listing.emptyText
 * @param {string} [listing.emptyAdvice] Shown while there is no item, even in an incomplete search.
 * @param {string} [listing.deniedText] Replaces both texts if the API key has limited the search.
 * @param {number} listing.pageSize One load reads pages until it has this many more items.
 * @param {boolean} [listing.waitsForItems] Whether it also searches again while it has none.
 * @param {boolean} [listing.searchesChains] Whether any chain may hold items, even one without the API.
 */
export function createPagedView(
  signal,
  {
    fetchPage,
    render,
    emptyText,
    emptyAdvice,
    deniedText,
    pageSize,
    waitsForItems,
    searchesChains,
  },
) {
  /** @typedef {{ items: Item[], errors: Map<number, ChainError>, partialSources: Set<number>, hasDeniedChains: boolean, pageToken: string }} Search */
  /** @type {() => Search} */
  const startSearch = () => ({
    items: [],
    errors: new Map(),
    partialSources: new Set(),
    hasDeniedChains: false,
    pageToken: "",
  });
  let shown = startSearch();
  const content = createElement("div");
  const footer = createElement("div", { tabindex: "-1" });

  function showItems() {
    const { items, errors, partialSources, hasDeniedChains, pageToken } = shown;
    const isComplete = pageToken === "" && errors.size === 0 && partialSources.size === 0;
    const emptyNote = createNote(isComplete ? emptyText : "Nothing found so far.");
    if (emptyAdvice) emptyNote.append(` ${emptyAdvice}`);
    if (hasDeniedChains && deniedText) emptyNote.replaceChildren(deniedText);
    patchChildren(content, [
      ...(items.length > 0 ? render(items) : [emptyNote]),
      ...(hasDeniedChains ? [createWarning(DENIED_CHAINS_NOTE)] : []),
      ...(errors.size > 0 ? [createIncompleteWarning(errors)] : []),
      ...(partialSources.size > 0 ? [createPartialSearchNote(partialSources)] : []),
      ...(searchesChains ? [createNote(SEARCH_SCOPE_NOTE)] : []),
    ]);
  }
  /** @type {(search: Search, itemCount: number) => Promise<void>} */
  async function readPages(search, itemCount) {
    for (let pageCount = 0; pageCount < MAX_PAGES_PER_LOAD; pageCount++) {
      const page = await fetchPage(search.pageToken);
      search.items.push(...page.items);
      for (const { chain, error } of page.unansweredChains ?? []) search.errors.set(chain, error);
      for (const source of page.partiallySearchedSources ?? []) search.partialSources.add(source);
      search.hasDeniedChains ||= page.hasDeniedChains ?? false;
      search.pageToken = page.nextPageToken ?? "";
      if (search === shown) showItems();
      if (search.items.length >= itemCount || search.pageToken === "") return;
    }
  }
  async function loadMore() {
    const itemCount = shown.items.length + pageSize;
    const click = new AbortController();
    const loadSignal = AbortSignal.any([signal, click.signal]);
    const button = createElement("button", { type: "button" }, "Show more");
    button.addEventListener("click", () => {
      click.abort();
      // The focused button is about to be removed.
      footer.focus({ preventScroll: true });
      void loadMore();
    });
    footer.replaceChildren(createProgress());
    let [search, intervalMs] = [shown, RETRY_INTERVAL_MS];
    do {
      await fillContainer(footer, loadSignal, async () => {
        await readPages(search, itemCount);
        if (loadSignal.aborted) return [...footer.childNodes];
        shown = search;
        showItems();
        return shown.pageToken ? [button] : [];
      });
      if (shown.errors.size === 0 && !(waitsForItems && shown.items.length === 0)) return;
      search = startSearch();
      intervalMs = Math.min(intervalMs * SEARCH_INTERVAL_FACTOR, MAX_SEARCH_INTERVAL_MS);
    } while (await waitForRetry(loadSignal, intervalMs));
  }
  void loadMore();
  return createElement("div", {}, content, footer);
}

/**
 * Waits for `intervalMs` and until the tab is visible. Returns `false` if `signal` has aborted.
 * @param {AbortSignal} signal
 * @param {number} intervalMs
 */
async function waitForRetry(signal, intervalMs) {
  await waitForEvent("visibilitychange", signal, intervalMs);
  if (document.hidden) await waitForEvent("visibilitychange", signal);
  return !signal.aborted;
}

/**
 * Resolves at the first `type` event, when `signal` aborts, or after `timeoutMs`.
 * @param {string} type
 * @param {AbortSignal} signal
 * @param {number} [timeoutMs]
 * @returns {Promise<void>}
 */
function waitForEvent(type, signal, timeoutMs) {
  return new Promise((resolve) => {
    const finish = () => {
      clearTimeout(timer);
      document.removeEventListener(type, finish);
      signal.removeEventListener("abort", finish);
      resolve();
    };
    const timer = timeoutMs === undefined ? undefined : setTimeout(finish, timeoutMs);
    document.addEventListener(type, finish);
    signal.addEventListener("abort", finish);
    if (signal.aborted) finish();
  });
}

/**
 * Updates a view while the tab is visible. Contents that are not current are greyed and dated.
 * @param {AbortSignal} signal
 * @param {() => Promise<{ nodes: Node[], intervalMs?: number }>} update Without `intervalMs`, the
 *   result is final.
 * @param {string} [subject] What the date of a stale view applies to.
 */
export function createLiveView(signal, update, subject = "The figures below") {
  const [notice, content] = [createElement("div", {}, createProgress()), createElement("div")];
  /** @type {number | undefined} */
  let updatedAtMs;
  /** @param {string} cause */
  function markStale(cause) {
    content.classList.add("stale");
    const age = updatedAtMs ? ` ${subject} are from ${formatTime(updatedAtMs)}.` : "";
    patchChildren(notice, [createAlert(`Not live: ${cause}.${age}`)]);
  }
  async function updateOnce() {
    const timer = setTimeout(() => {
      if (updatedAtMs && !notice.hasChildNodes()) markStale("the update is taking long");
    }, MAX_UPDATE_DURATION_MS);
    try {
      const { nodes, intervalMs } = await update();
      patchChildren(content, nodes);
      content.classList.remove("stale");
      notice.replaceChildren();
      updatedAtMs = Date.now();
      return intervalMs;
    } catch (error) {
      if (error instanceof AccessError) {
        content.replaceChildren();
        patchChildren(notice, [createAccessAlert(error)]);
      } else markStale(formatError(error));
      return RETRY_INTERVAL_MS;
    } finally {
      clearTimeout(timer);
    }
  }
  async function followUpdates() {
    while (!signal.aborted) {
      if (document.hidden) {
        content.classList.add("stale");
        await waitForEvent("visibilitychange", signal);
        continue;
      }
      const intervalMs = await updateOnce();
      if (intervalMs === undefined) return;
      await waitForEvent("visibilitychange", signal, intervalMs);
    }
  }
  void followUpdates();
  return createElement("div", {}, notice, content);
}
