// Converts numbers, amounts and times to text.

const COUNT_FORMAT = new Intl.NumberFormat("en-US");
const RATE_FORMAT = new Intl.NumberFormat("en-US", { maximumFractionDigits: 1 });

/** @param {number | bigint} count */
export function formatCount(count) {
  return COUNT_FORMAT.format(count);
}

/** @param {number} rate */
export function formatRate(rate) {
  return RATE_FORMAT.format(rate < 100 ? rate : Math.round(rate));
}

/**
 * Never rounds, and leaves out trailing zeros.
 * @param {string} baseUnits
 * @param {number} decimals
 */
export function formatAmount(baseUnits, decimals) {
  const [amount, unit] = [BigInt(baseUnits), 10n ** BigInt(decimals)];
  const fraction = String(amount % unit)
    .padStart(decimals, "0")
    .replace(/0+$/, "");
  return formatCount(amount / unit) + (fraction && `.${fraction}`);
}

/** @param {number} durationMs */
export function formatDuration(durationMs) {
  const seconds = durationMs / 1000;
  if (seconds < 10) return `${seconds.toFixed(1)} s`;
  if (seconds < 120) return `${Math.floor(seconds)} s`;
  if (seconds < 7_200) return `${Math.floor(seconds / 60)} min`;
  if (seconds < 172_800) return `${Math.floor(seconds / 3_600)} h`;
  return `${Math.floor(seconds / 86_400)} d`;
}

/** @param {string | number} timeMs */
export function formatPreciseTime(timeMs) {
  const date = new Date(Number(timeMs));
  if (Number.isNaN(date.getTime())) return `${timeMs} ms`;
  return date.toISOString().replace("T", " ").replace("Z", " UTC");
}

/** Rounds down to a second. @param {string | number} timeMs */
export function formatTime(timeMs) {
  return formatPreciseTime(timeMs).replace(/\.\d+ UTC$/, " UTC");
}

/** @param {unknown} error */
export function formatError(error) {
  return error instanceof Error ? error.message : String(error);
}
