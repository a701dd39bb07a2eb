// A statement's page: the balances and entries of a wallet or a chain between two dates.

/** @import { Responses } from "./types.js" */
import { callApi } from "./api.js";
import {
  buildRoute,
  createAlert,
  createChainLink,
  createElement,
  createNote,
  createReference,
  createSection,
  createTable,
  createWalletLink,
} from "./dom.js";
import { formatCount, formatPreciseTime } from "./format.js";
import { createLoadedView, createPagedView } from "./loading.js";
import { createPaymentLink, createSenderLink } from "./returns.js";
import { createProblemView } from "./summary.js";
import { createAmount, describeToken, loadListings } from "./tokens.js";
import { createValidatedView } from "./validation.js";

const PAGE_SIZE = 100;
const DAY_MS = 86_400_000;

/** @typedef {{ chain: number, wallet?: string | undefined }} Subject */

/** @param {number} timeMs */
function formatDate(timeMs) {
  return new Date(timeMs).toISOString().slice(0, "YYYY-MM-DD".length);
}

/** Returns the start of that day in UTC, or `undefined` if there is none. @param {string} text */
function parseDate(text) {
  const timeMs = /^\d{4}-\d\d-\d\d$/.test(text) ? Date.parse(text) : NaN;
  return timeMs >= 0 && formatDate(timeMs) === text ? timeMs : undefined;
}

/**
 * A form that opens the statement of the days that the user enters.
 * @param {Subject} subject
 * @param {{ first: string, last: string }} days
 */
export function createStatementForm(
  { chain, wallet },
  days = { first: formatDate(Date.now()), last: "" },
) {
  const first = createElement("input", { type: "date", value: days.first });
  const last = createElement("input", { type: "date", value: days.last });
  const form = createElement(
    "form",
    { class: "row" },
    createElement("label", {}, "First day ", first),
    createElement("label", {}, "Last day ", last),
    createElement("button", {}, "Open statement"),
    createElement("span", { class: "muted" }, "In UTC. Empty means the genesis, or now."),
  );
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const parameters = { ...(wallet && { wallet }), first: first.value, last: last.value };
    location.hash = buildRoute(["statement", chain], parameters);
  });
  return form;
}

/**
 * @param {number} chain
 * @param {string} firstPageToken
 * @param {AbortSignal} signal
 */
function createEntryView(chain, firstPageToken, signal) {
  return createPagedView(signal, {
    pageSize: PAGE_SIZE,
    async fetchPage(pageToken) {
      if (firstPageToken === "") return { items: [] };
      const request = { chain, pageToken: pageToken || firstPageToken, pageSize: PAGE_SIZE };
      const page = await callApi("ListStatementEntries", request, signal);
      return { ...page, items: page.entries ?? [] };
    },
    render(entries) {
      const rows = entries.map(({ entry, debit, credit }) => [
        formatPreciseTime(entry.bookedAtMs),
        createPaymentLink(entry),
        debit ? createAmount(entry) : "",
        credit ? createAmount(entry) : "",
        createSenderLink(entry),
        createWalletLink(entry.recipient, entry.destination),
        createReference(entry),
      ]);
      return [
        createTable(
          {
            Booked: "text",
            Transfer: "text",
            Debit: "number",
            Credit: "number",
            From: "text",
            To: "text",
            Reference: "prose",
          },
          rows,
        ),
      ];
    },
    emptyText: "No entry is booked in this period.",
  });
}

/** @param {NonNullable<Responses["GetStatement"]["balances"]>} balances */
function createBalanceTable(balances) {
  if (balances.length === 0) return createNote("No balance.");
  const rows = balances.map(({ token, openingAmount, closingAmount, debitCount, creditCount }) => [
    describeToken(token),
    ...[openingAmount, closingAmount].map((amount) => createAmount({ token, amount })),
    ...[debitCount, creditCount].map((count) => formatCount(BigInt(count))),
  ]);
  return createTable(
    { Token: "text", Opening: "number", Closing: "number", Debits: "number", Credits: "number" },
    rows,
  );
}

/**
 * @param {Subject & { fromMs: number | undefined, toMs: number | undefined }} request
 * @param {AbortSignal} signal
 */
async function loadStatement(request, signal) {
  let statement = await callApi("GetStatement", request, signal);
  while (statement.nextPageToken) {
    const pageToken = statement.nextPageToken;
    statement = await callApi("GetStatement", { ...request, pageToken }, signal);
  }
  const { fromMs, toMs, balances = [], entriesPageToken = "" } = statement;
  await loadListings(balances, signal);
  const start = fromMs === "0" ? "the genesis" : formatPreciseTime(fromMs);
  const openEnd = request.toMs === undefined ? " Its last day has not ended." : "";
  return [
    createNote(`Booked from ${start} until before ${formatPreciseTime(toMs)}.${openEnd}`),
    createSection("Balances", createBalanceTable(balances)),
    createSection("Entries", createEntryView(request.chain, entriesPageToken, signal)),
  ];
}

/**
 * @param {number} chain
 * @param {URLSearchParams} parameters
 * @param {AbortSignal} signal
 */
export function createStatementPage(chain, parameters, signal) {
  const wallet = parameters.get("wallet") ?? undefined;
  const days = { first: parameters.get("first") ?? "", last: parameters.get("last") ?? "" };
  const [fromMs, lastMs] = [parseDate(days.first), parseDate(days.last)];
  function createContent() {
    const invalid = Object.values(days).find((day) => day !== "" && parseDate(day) === undefined);
    if (invalid) return createAlert(`“${invalid}” is not a date such as 2027-01-31.`);
    if ((fromMs ?? 0) > (lastMs ?? Infinity))
      return createAlert("The first day is after the last.");
    const toMs = lastMs === undefined ? undefined : lastMs + DAY_MS;
    if ((toMs ?? fromMs ?? 0) > Date.now()) {
      return createAlert("This period has not ended. Leave the last day empty to end it now.");
    }
    return createLoadedView(signal, () => loadStatement({ chain, wallet, fromMs, toMs }, signal));
  }
  const owner = wallet === undefined ? createChainLink(chain) : createWalletLink(wallet, chain);
  return [
    createElement("h1", {}, "Statement of ", owner),
    createValidatedView({ chain, ...(wallet !== undefined && { address: wallet }) }, signal, () => [
      createProblemView(signal, (id) => id === chain),
      createStatementForm({ chain, wallet }, days),
      createContent(),
    ]),
  ];
}
