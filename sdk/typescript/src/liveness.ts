// Finds a silent gateway while attempts wait for it. `fetch` has no ping, so it sends requests.

/** How long attempts wait before each probe. */
const PROBE_INTERVAL_MS = 1000;
/** After this time without a response, the other gateways are probed too. */
const PROBE_TIMEOUT_MS = 1500;

/** Without any response by then, the probes are aborted and sent again. */
const ROUND_TIMEOUT_MS = 5000;

/** Resolves if the gateway responds. */
export type Probe = (signal: AbortSignal) => Promise<unknown>;

/** Gets the index of a gateway that responds. */
type SilenceListener = (responsiveIndex: number) => void;

/**
 * Monitors one gateway. It counts as silent only if another answers a later probe first, so a slow
 * or disconnected client cancels no attempt.
 */
export class LivenessMonitor {
  readonly #probes: Probe[];
  readonly #serverIndex: number;
  /** One for each attempt in flight. */
  readonly #listeners = new Set<SilenceListener>();
  #timer: ReturnType<typeof setTimeout> | undefined;
  /** Aborts the probes in flight. */
  #controller: AbortController | undefined;

  /** `probes` has one element for each gateway. */
  constructor(probes: Probe[], serverIndex: number) {
    this.#probes = probes;
    this.#serverIndex = serverIndex;
  }

  addListener(listener: SilenceListener): void {
    if (this.#listeners.size === 0 && this.#probes.length > 1) this.#scheduleProbe();
    this.#listeners.add(listener);
  }

  removeListener(listener: SilenceListener): void {
    if (this.#listeners.delete(listener) && this.#listeners.size === 0) this.#stopProbes();
  }

  #stopProbes(): void {
    clearTimeout(this.#timer);
    this.#controller?.abort();
    this.#controller = undefined;
  }

  #scheduleProbe(): void {
    this.#stopProbes();
    this.#timer = setTimeout(() => {
      this.#controller = new AbortController();
      const { signal } = this.#controller;
      this.#sendProbes((index) => index === this.#serverIndex, signal);
      this.#timer = setTimeout(() => {
        this.#sendProbes((index) => index !== this.#serverIndex, signal);
        this.#timer = setTimeout(() => {
          this.#scheduleProbe();
        }, ROUND_TIMEOUT_MS);
      }, PROBE_TIMEOUT_MS);
    }, PROBE_INTERVAL_MS);
  }

  #sendProbes(isSelected: (index: number) => boolean, signal: AbortSignal): void {
    for (const [index, probe] of this.#probes.entries()) {
      if (!isSelected(index)) continue;
      probe(signal).then(
        () => {
          if (!signal.aborted) this.#acceptResponse(index);
        },
        () => undefined,
      );
    }
  }

  #acceptResponse(index: number): void {
    this.#scheduleProbe();
    if (index === this.#serverIndex) return;
    for (const listener of this.#listeners) listener(index);
  }
}
