// A chain's page: its live state, its epochs, its balance tree and its rules.

/** @import { Chain } from "./summary.js" */
import { callApi } from "./api.js";
import {
  buildRoute,
  createBadge,
  createElement,
  createFigures,
  createNote,
  createNumberForm,
  createSection,
  createShortCode,
  createTable,
  createWalletLink,
} from "./dom.js";
import { formatCount, formatDuration, formatRate, formatTime } from "./format.js";
import { createLoadedView, createPagedView } from "./loading.js";
import { createStatementForm } from "./statement.js";
import { createStateBadge, createSummaryView } from "./summary.js";
import { createAmount, describeToken, loadListings } from "./tokens.js";
import { createValidatedView } from "./validation.js";

const EPOCH_PAGE_SIZE = 15;
const TOKEN_PAGE_SIZE = 100;

/** @param {Chain} chain */
function renderState(chain) {
  return [
    createElement("p", {}, createStateBadge(chain), ` ${chain.cause}`),
    createFigures([
      ["Certified height", formatCount(chain.height)],
      ["Settlement lag", formatDuration(chain.lagMs)],
      ["Exits a second", formatRate(chain.exitsPerSecond)],
      ["Claims a second", formatRate(chain.claimsPerSecond)],
      ["Exits in all", formatCount(chain.totalExits)],
      ["Claims in all", formatCount(chain.totalClaims)],
    ]),
  ];
}

/**
 * @param {number} chain
 * @param {AbortSignal} signal
 */
function createBalanceTree(chain, signal) {
  return createPagedView(signal, {
    pageSize: TOKEN_PAGE_SIZE,
    async fetchPage(pageToken) {
      const request = { chain, pageToken, pageSize: TOKEN_PAGE_SIZE };
      const page = await callApi("GetBalanceTree", request, signal);
      const { entries = [], height, balanceRoot } = page;
      await loadListings(entries, signal);
      return { ...page, items: entries.map((entry) => ({ ...entry, height, balanceRoot })) };
    },
    render(entries) {
      const rows = entries.map(({ token, amount, issuedAmount, supplyCap, height }) => [
        describeToken(token),
        ...[amount, issuedAmount, supplyCap].map((amount) =>
          amount === undefined ? "" : createAmount({ token, amount }),
        ),
        formatCount(BigInt(height)),
      ]);
      return [
        createTable(
          {
            Token: "text",
            "Held on this chain": "number",
            "Issued here": "number",
            "Supply cap": "number",
            "At height": "number",
          },
          rows,
        ),
        ...entries
          .slice(-1)
          .map(({ height, balanceRoot }) =>
            createNote(
              `Root at height ${formatCount(BigInt(height))}: `,
              createElement("code", {}, balanceRoot),
            ),
          ),
      ];
    },
    emptyText: "This chain holds no tokens.",
  });
}

/**
 * @param {number} chain
 * @param {AbortSignal} signal
 */
async function loadRules(chain, signal) {
  const { tokenAuthority, outflowLimits = [] } = await callApi("GetChainRules", { chain }, signal);
  await loadListings(outflowLimits, signal);
  const rows = outflowLimits.map(({ token, capacity, refillPerSecond, available }) => [
    describeToken(token),
    ...[available, capacity, refillPerSecond].map((amount) => createAmount({ token, amount })),
  ]);
  return [
    createElement("p", {}, "Token authority: ", createWalletLink(tokenAuthority, chain)),
    rows.length === 0
      ? createNote("This chain has no outflow limit.")
      : createTable(
          {
            Token: "text",
            "May leave now": "number",
            Capacity: "number",
            "Refill a second": "number",
          },
          rows,
        ),
  ];
}

/**
 * @param {number} chain
 * @param {string | undefined} fromHeight
 * @param {AbortSignal} signal
 */
async function loadEpochs(chain, fromHeight, signal) {
  const request = { chain, fromHeight, pageSize: EPOCH_PAGE_SIZE };
  const { epochs, nextHeight } = await callApi("ListCertificates", request, signal);
  const rows = epochs.map(({ certificate, operationCount, witnessBytes }) => [
    formatCount(BigInt(certificate.header.height)),
    formatTime(certificate.checkpoint.timeMs),
    createShortCode(certificate.header.hash),
    formatCount(operationCount),
    createElement(
      "span",
      {},
      ...(certificate.overQuota ? [createBadge("warning", "over quota"), " "] : []),
      formatCount(certificate.header.exitCount),
    ),
    formatCount(certificate.header.claimCount),
    formatCount(witnessBytes),
    formatCount(BigInt(certificate.checkpoint.sequence)),
  ]);
  const table = createTable(
    {
      Height: "text",
      Booked: "text",
      Hash: "text",
      Operations: "number",
      Exits: "number",
      Claims: "number",
      "Witness bytes": "number",
      Checkpoint: "number",
    },
    rows,
  );
  const older = buildRoute(["chain", chain], { height: nextHeight ?? "" });
  return [
    table,
    ...(nextHeight
      ? [createElement("p", {}, createElement("a", { href: older }, "Older epochs"))]
      : []),
  ];
}

/**
 * @param {number} chain
 * @param {string | undefined} fromHeight
 * @param {AbortSignal} signal
 */
function createChainSections(chain, fromHeight, signal) {
  const state = createSummaryView(signal, (chains) => {
    const found = chains[chain];
    return found ? renderState(found) : [];
  });
  const form = createNumberForm("From height", 1, (height) =>
    buildRoute(["chain", chain], { height }),
  );
  form.append(createElement("a", { href: buildRoute(["chain", chain]) }, "Latest epochs"));
  return [
    state,
    createNote(`The tables were requested at ${formatTime(Date.now())} and do not update.`),
    createSection(
      "Epochs",
      form,
      createLoadedView(signal, () => loadEpochs(chain, fromHeight, signal)),
    ),
    createSection("Balance tree", createBalanceTree(chain, signal)),
    createSection(
      "Authority and outflow limits",
      createLoadedView(signal, () => loadRules(chain, signal)),
    ),
    createSection("Statement", createStatementForm({ chain })),
  ];
}

/**
 * @param {number} chain
 * @param {string | undefined} fromHeight
 * @param {AbortSignal} signal
 */
export function createChainPage(chain, fromHeight, signal) {
  return [
    createElement("h1", {}, `Chain ${chain}`),
    createValidatedView({ chain }, signal, () => createChainSections(chain, fromHeight, signal)),
  ];
}
