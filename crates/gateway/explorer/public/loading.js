// The three ways to show data, each with its loading and error states: once, in pages, and live.

/** @import { Content } from "./dom.js" */
/** @import { Page } from "./types.js" */
import { createAlert, createElement, createNote, createWarning, patchChildren } from "./dom.js";
import { formatError, formatTime } from "./format.js";

/** The API may return an empty page before the end. This many are read before the user is asked. */
const MAX_EMPTY_PAGES = 4;
const MAX_NAMED_CHAINS = 10;
/** A live view whose update takes longer than this is marked as stale meanwhile. */
const MAX_UPDATE_DURATION_MS = 3_000;
const RETRY_INTERVAL_MS = 3_000;

function createProgress() {
  return createElement("p", { class: "muted", role: "status" }, "Loading…");
}

/**
 * Replaces the contents of `container` with the result of `load`, or with its error and a retry.
 * @param {HTMLElement} container
 * @param {() => Promise<Content[]>} load
 */
async function fillContainer(container, load) {
  // The focused button is about to be removed.
  if (container.contains(document.activeElement)) container.focus({ preventScroll: true });
  container.replaceChildren(createProgress());
  try {
    container.replaceChildren(...(await load()));
  } catch (error) {
    const alert = createAlert(`Cannot load this: ${formatError(error)}`);
    container.replaceChildren(alert, createLoadButton("Try again", container, load));
  }
}

/**
 * @param {string} label
 * @param {HTMLElement} container
 * @param {() => Promise<Content[]>} load
 */
function createLoadButton(label, container, load) {
  const button = createElement("button", { type: "button" }, label);
  button.addEventListener("click", () => void fillContainer(container, load));
  return button;
}

/** @param {(container: HTMLElement) => Promise<Content[]>} load */
export function createLoadedView(load) {
  const container = createElement("div", { tabindex: "-1" });
  void fillContainer(container, () => load(container));
  return container;
}

/** @param {number[]} chains */
function createIncompleteWarning(chains) {
  const excessCount = chains.length - MAX_NAMED_CHAINS;
  const names = chains.slice(0, MAX_NAMED_CHAINS).join(", ");
  const rest = excessCount > 0 ? ` and ${excessCount} more` : "";
  const noun = chains.length === 1 ? "chain" : "chains";
  return createWarning(`The search is incomplete: ${noun} ${names}${rest} did not answer.`);
}

/**
 * Shows the first page of a listing, and further ones on request.
 * @template Item
 * @param {object} listing
 * @param {(pageToken: string) => Promise<Page & { items: Item[] }>} listing.fetchPage
 * @param {(items: Item[]) => Node[]} listing.render Gets the items of all pages so far.
 * @param {string} listing.emptyText
 */
export function createPagedView({ fetchPage, render, emptyText }) {
  /** @type {Item[]} */
  const items = [];
  /** @type {Set<number>} */
  const unansweredChains = new Set();
  let pageToken = "";
  const content = createElement("div");
  /** @type {(footer: HTMLElement) => Promise<Content[]>} */
  const loadMore = async (footer) => {
    for (let pageCount = 0; pageCount < MAX_EMPTY_PAGES; pageCount++) {
      const page = await fetchPage(pageToken);
      items.push(...page.items);
      for (const { chain } of page.unansweredChains ?? []) unansweredChains.add(chain);
      pageToken = page.nextPageToken ?? "";
      if (page.items.length > 0 || pageToken === "") break;
    }
    const isComplete = pageToken === "" && unansweredChains.size === 0;
    const emptyNote = createNote(isComplete ? emptyText : "Nothing found so far.");
    patchChildren(content, [
      ...(items.length > 0 ? render(items) : [emptyNote]),
      ...(unansweredChains.size > 0 ? [createIncompleteWarning([...unansweredChains])] : []),
    ]);
    return pageToken ? [createLoadButton("Show more", footer, () => loadMore(footer))] : [];
  };
  return createElement("div", {}, content, createLoadedView(loadMore));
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
 */
export function createLiveView(signal, update) {
  const [notice, content] = [createElement("div", {}, createProgress()), createElement("div")];
  /** @type {number | undefined} */
  let updatedAtMs;
  /** @param {string} cause */
  function markStale(cause) {
    content.classList.add("stale");
    const age = updatedAtMs ? ` The figures below are from ${formatTime(updatedAtMs)}.` : "";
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
      markStale(formatError(error));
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
