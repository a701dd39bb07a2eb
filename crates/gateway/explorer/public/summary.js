// Follows the network's summary, and describes a chain's state.

/** @import { Summary } from "./types.js" */
import { fetchSummary } from "./api.js";
import { createBadge, createChainLink, createWarning } from "./dom.js";
import { createLiveView } from "./loading.js";
import { recordThroughput } from "./throughput.js";

const POLL_INTERVAL_MS = 2_000;
/** Lag is measured in checkpoint time. A live network has a checkpoint at least every 10 s. */
const MAX_CHECKPOINT_AGE_MS = 15_000;
/** The most severe first. */
const ERROR_KINDS = ["equivocated", "refused", "behind", "disk_full", "no_relayer"];
const PROBLEM_KINDS = [
  ...ERROR_KINDS,
  "over_quota",
  "store_fails",
  "degraded",
  "at_quota",
  "paused",
  "closed",
];

/** @typedef {ReturnType<typeof readChain>} Chain */

let latestCheckpoint = { sequence: -1, seenAtMs: 0 };

/**
 * @param {Summary["chains"][number]} row
 * @param {number} id
 */
function readChain(row, id) {
  const [height, lagMs, exitsPerSecond, claimsPerSecond, totalExits, totalClaims, problems] = row;
  const kind = problems[0]?.[0];
  /** @type {"good" | "warning" | "error"} */
  const severity = kind === undefined ? "good" : ERROR_KINDS.includes(kind) ? "error" : "warning";
  return {
    ...{ id, height, lagMs, exitsPerSecond, claimsPerSecond, totalExits, totalClaims, severity },
    rank: kind === undefined ? PROBLEM_KINDS.length : PROBLEM_KINDS.indexOf(kind),
    state: kind?.replace("_", " ") ?? "healthy",
    cause: problems.map(([, cause]) => cause).join("; "),
  };
}

/** @param {Chain} chain */
export function createStateBadge(chain) {
  return createBadge(chain.severity, chain.state);
}

/**
 * @param {AbortSignal} signal
 * @param {(chains: Chain[], summary: Summary) => Node[]} render
 * @param {string} [subject]
 */
export function createSummaryView(signal, render, subject) {
  return createLiveView(
    signal,
    async () => {
      const summary = await fetchSummary(signal);
      if (summary.sequence !== latestCheckpoint.sequence) {
        latestCheckpoint = { sequence: summary.sequence, seenAtMs: performance.now() };
        recordThroughput(summary);
      } else if (performance.now() - latestCheckpoint.seenAtMs > MAX_CHECKPOINT_AGE_MS) {
        throw new Error(`the aggregator has signed no checkpoint after number ${summary.sequence}`);
      }
      return {
        nodes: render(summary.chains.map(readChain), summary),
        intervalMs: POLL_INTERVAL_MS,
      };
    },
    subject,
  );
}

/**
 * Shows a warning for each selected chain while it is not healthy.
 * @param {AbortSignal} signal
 * @param {(chain: number) => boolean} isSelected
 */
export function createProblemView(signal, isSelected) {
  const view = createSummaryView(
    signal,
    (chains) =>
      chains
        .filter(({ id, severity }) => isSelected(id) && severity !== "good")
        .map(({ id, state, cause }) =>
          createWarning(createChainLink(id), ` is not healthy (${state}): ${cause}.`),
        ),
    // The page's other contents have their own dates.
    "The checks of the chains' health",
  );
  view.className = "supplement";
  return view;
}
