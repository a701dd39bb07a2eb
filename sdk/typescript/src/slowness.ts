// Finds a gateway that answers, but clearly more slowly than one on another host, as the Rust SDK does.

import type { Probe } from "./liveness.js";

/** A response time is the mean of this many probes, without the slowest. */
const SAMPLE_COUNT = 6;
/** A probe that fails counts as this long. */
const PROBE_TIMEOUT_MS = 1000;
const MAX_COMPARED_ALTERNATIVES = 4;
/**
 * A gateway is slow if it takes this much longer than it has at its best, which its distance explains,
 * and also this much longer than `MIN_SLOWDOWN` times the time of another.
 */
const MIN_DELAY_MS = 15;
const MIN_SLOWDOWN = 4;
/** Between two comparisons. Each doubles it, because all gateways may be overloaded. */
const MIN_COMPARISON_INTERVAL_MS = 2000;
const MAX_COMPARISON_INTERVAL_MS = 120_000;

interface Gateway {
  probe: Probe;
  hostname: string;
  recentTimesMs: number[];
  minTimeMs: number;
}

/** Returns the mean without the longest time, which one pause or a new connection may have caused. */
function computeTypicalMs(timesMs: number[]): number {
  const totalMs = timesMs.reduce((sum, timeMs) => sum + timeMs, 0);
  return (totalMs - Math.max(...timesMs)) / (timesMs.length - 1);
}

export class SlownessDetector {
  readonly #gateways: Gateway[];
  readonly #getTimeMs: () => number;
  #comparedAtMs = -Infinity;
  #intervalMs = 0;
  #isComparing = false;

  /** `probes` and `urls` have one element for each gateway. */
  constructor(probes: Probe[], urls: readonly string[], getTimeMs = () => performance.now()) {
    this.#gateways = probes.map((probe, index) => {
      const { hostname } = new URL(urls[index] ?? "");
      return { probe, hostname, recentTimesMs: [], minTimeMs: PROBE_TIMEOUT_MS };
    });
    this.#getTimeMs = getTimeMs;
  }

  /** Takes in the time of a probe of gateway `index`. Returns the index of its replacement, if it is slow. */
  async recordProbe(index: number, timeMs: number): Promise<number | undefined> {
    const gateway = this.#gateways[index];
    if (!gateway) return undefined;
    gateway.minTimeMs = Math.min(gateway.minTimeMs, timeMs);
    const timesMs = (gateway.recentTimesMs = [...gateway.recentTimesMs, timeMs].slice(
      -SAMPLE_COUNT,
    ));
    const isSuspect =
      timesMs.length === SAMPLE_COUNT &&
      computeTypicalMs(timesMs) > gateway.minTimeMs + MIN_DELAY_MS;
    const alternatives = this.#gateways.filter(({ hostname }) => hostname !== gateway.hostname);
    if (!isSuspect || alternatives.length === 0 || !this.#beginComparison()) return undefined;
    // At random, so that the clients of a slow gateway do not all move to the same one.
    const compared = alternatives
      .map((alternative) => ({ alternative, rank: Math.random() }))
      .sort((left, right) => left.rank - right.rank)
      .slice(0, MAX_COMPARED_ALTERNATIVES)
      .map(({ alternative }) => alternative);
    const [ownMs = 0, ...othersMs] = await this.#measureGateways([gateway, ...compared]);
    this.#isComparing = false;
    gateway.recentTimesMs = [];
    const isFaster = (otherMs: number) =>
      ownMs > Math.max(gateway.minTimeMs, MIN_SLOWDOWN * otherMs) + MIN_DELAY_MS;
    const replacement = compared[othersMs.findIndex(isFaster)];
    return replacement && this.#gateways.indexOf(replacement);
  }

  #beginComparison(): boolean {
    const elapsedMs = this.#getTimeMs() - this.#comparedAtMs;
    if (this.#isComparing || elapsedMs < this.#intervalMs) return false;
    this.#intervalMs =
      elapsedMs >= 2 * MAX_COMPARISON_INTERVAL_MS
        ? MIN_COMPARISON_INTERVAL_MS
        : Math.min(2 * this.#intervalMs, MAX_COMPARISON_INTERVAL_MS);
    this.#comparedAtMs = this.#getTimeMs();
    return (this.#isComparing = true);
  }

  /** Probes all `gateways` at once, so that the client's own pauses delay them alike. */
  async #measureGateways(gateways: Gateway[]): Promise<number[]> {
    const timeProbe = async ({ probe }: Gateway) => {
      const startedAtMs = this.#getTimeMs();
      return probe(AbortSignal.timeout(PROBE_TIMEOUT_MS)).then(
        () => this.#getTimeMs() - startedAtMs,
        () => PROBE_TIMEOUT_MS,
      );
    };
    const rounds: number[][] = [];
    while (rounds.length < SAMPLE_COUNT) rounds.push(await Promise.all(gateways.map(timeProbe)));
    return gateways.map((_, index) => computeTypicalMs(rounds.map((round) => round[index] ?? 0)));
  }
}
