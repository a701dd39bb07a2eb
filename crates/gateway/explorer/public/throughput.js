// Keeps the throughput that this page has seen, and draws it.

/** @import { Summary } from "./types.js" */
import { createElement, setAttributes } from "./dom.js";
import { formatDuration, formatRate } from "./format.js";

const MIN_WINDOW_MS = 30_000;
const MAX_WINDOW_MS = 300_000;
/** Samples that are further apart are not joined, because nothing is known in between. */
const MAX_SAMPLE_GAP_MS = 15_000;

/** @type {{ timeMs: number, settled: number, sent: number }[]} */
let samples = [];

/** @param {Summary} summary */
export function recordThroughput({ timeMs, claimsPerSecond, exitsPerSecond }) {
  samples = samples.filter(
    (sample) => sample.timeMs < timeMs && sample.timeMs >= timeMs - MAX_WINDOW_MS,
  );
  samples.push({ timeMs, settled: claimsPerSecond, sent: exitsPerSecond });
}

/**
 * @param {string} tag
 * @param {Record<string, string>} attributes
 */
function createShape(tag, attributes) {
  return setAttributes(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes);
}

export function createThroughputChart() {
  const endMs = samples.at(-1)?.timeMs ?? 0;
  const windowMs = Math.max(MIN_WINDOW_MS, endMs - (samples[0]?.timeMs ?? 0));
  const peak = Math.max(1, ...samples.flatMap(({ settled, sent }) => [settled, sent]));
  const step = 10 ** Math.floor(Math.log10(peak));
  const maximum = (Math.floor(peak / step) + 1) * step;
  const chart = createShape("svg", {
    class: "chart",
    viewBox: "0 0 101 101",
    preserveAspectRatio: "none",
    role: "img",
    "aria-label": `Exits and claims a second during the last ${formatDuration(windowMs)}`,
  });
  for (const series of /** @type {const} */ (["settled", "sent"])) {
    const segments = samples.map((sample, index) => {
      const x = 100 - (100 * (endMs - sample.timeMs)) / windowMs;
      const point = `${x.toFixed(2)} ${(100 - (100 * sample[series]) / maximum).toFixed(2)}`;
      const gapMs = sample.timeMs - (samples[index - 1]?.timeMs ?? -Infinity);
      return gapMs > MAX_SAMPLE_GAP_MS ? `M${point}h0` : `L${point}`;
    });
    chart.append(createShape("path", { class: series, d: segments.join("") }));
  }
  /** @type {(...labels: (Node | string)[]) => Node} */
  const createAxis = (...labels) =>
    createElement(
      "div",
      { class: "spread muted" },
      ...labels.map((label) => createElement("span", {}, label)),
    );
  const legend = createElement(
    "span",
    {},
    createElement("span", { class: "settled" }, "━ claims "),
    createElement("span", { class: "sent" }, "╍ exits"),
  );
  return [
    createAxis(`${formatRate(maximum)} a second`, legend),
    chart,
    createAxis(`${formatDuration(windowMs)} ago`, "latest"),
  ];
}
