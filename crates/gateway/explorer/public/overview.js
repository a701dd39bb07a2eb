// The first page: throughput, the chains with problems, and every chain's settlement lag.

/** @import { Chain } from "./summary.js" */
import {
  buildRoute,
  createAlert,
  createChainLink,
  createElement,
  createFigures,
  createNote,
  createSection,
  createTable,
} from "./dom.js";
import { formatCount, formatDuration, formatRate, formatTime } from "./format.js";
import { createStateBadge, createSummaryView } from "./summary.js";
import { createThroughputChart } from "./throughput.js";

const BUSIEST_CHAIN_COUNT = 5;

/** @param {Chain[]} chains */
function createProblemSection(chains) {
  const sorted = chains.toSorted((left, right) => left.rank - right.rank);
  const counts = [...new Set(sorted.map((chain) => chain.state))].map(
    (state) => `${formatCount(sorted.filter((chain) => chain.state === state).length)} ${state}`,
  );
  const rows = sorted.map((chain) => [
    createChainLink(chain.id),
    createStateBadge(chain),
    formatDuration(chain.lagMs),
    chain.cause,
  ]);
  const table = createTable({ Chain: "text", State: "text", Lag: "number", Cause: "prose" }, rows);
  const section = createSection(`Problems: ${counts.join(", ")}`, table);
  section.className = "problems";
  section.hidden = rows.length === 0;
  return section;
}

/** @param {Chain[]} chains */
function createBusiestSection(chains) {
  /** @param {Chain} chain */
  const sumRates = (chain) => chain.exitsPerSecond + chain.claimsPerSecond;
  const rows = chains
    .filter((chain) => sumRates(chain) > 0)
    .sort((left, right) => sumRates(right) - sumRates(left))
    .slice(0, BUSIEST_CHAIN_COUNT)
    .map((chain) => [
      createChainLink(chain.id),
      formatRate(chain.exitsPerSecond),
      formatRate(chain.claimsPerSecond),
      formatDuration(chain.lagMs),
    ]);
  return createSection(
    "Busiest chains",
    rows.length === 0
      ? createNote("No transfer between chains in the last 10 s.")
      : createTable(
          { Chain: "text", "Exits/s": "number", "Claims/s": "number", Lag: "number" },
          rows,
        ),
  );
}

/** @param {Chain} chain */
function createChainCell({ id, lagMs, severity, state }) {
  const lag = formatDuration(lagMs);
  const description = `Chain ${id}: ${state}, lag ${lag}`;
  const attributes = {
    href: buildRoute(["chain", id]),
    class: severity,
    title: description,
    "aria-label": description,
  };
  return createElement("a", attributes, String(id), createElement("small", {}, lag));
}

/** @param {AbortSignal} signal */
export function createOverviewPage(signal) {
  const view = createSummaryView(signal, (chains, summary) => {
    const unhealthy = chains.filter((chain) => chain.severity !== "good");
    const lags = chains.map((chain) => chain.lagMs).sort((left, right) => left - right);
    const totalClaims = chains.reduce((sum, chain) => sum + chain.totalClaims, 0);
    return [
      createNote(`Checkpoint ${formatCount(summary.sequence)}, ${formatTime(summary.timeMs)}`),
      ...summary.problems.map((problem) => createAlert(`The network has a problem: ${problem}.`)),
      createFigures([
        [
          "Healthy chains",
          `${formatCount(chains.length - unhealthy.length)} of ${formatCount(chains.length)}`,
        ],
        ["Claims a second", formatRate(summary.claimsPerSecond)],
        ["Exits a second", formatRate(summary.exitsPerSecond)],
        ["Median lag", formatDuration(lags[Math.floor(lags.length / 2)] ?? 0)],
        ["Longest lag", formatDuration(lags.at(-1) ?? 0)],
        ["Claims in all", formatCount(totalClaims)],
      ]),
      createNote(
        "A settled transfer has one exit and one claim. A returned one has two of each, for its way there and back.",
      ),
      createProblemSection(unhealthy),
      createElement(
        "div",
        { class: "columns" },
        createSection("Throughput", ...createThroughputChart()),
        createBusiestSection(chains),
      ),
      createSection(
        "All chains",
        createNote(
          "Each chain with its settlement lag: the time since its latest certified epoch. An idle chain reaches about 3 s, and one at the fixed cadence 10 s.",
        ),
        createElement("div", { class: "chains" }, ...chains.map(createChainCell)),
      ),
    ];
  });
  return [createElement("h1", {}, "Network"), view];
}
