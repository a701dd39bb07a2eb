// Finds a silent gateway while attempts wait for it. `fetch` has no ping, so it sends requests.

/** How long a new attempt waits for a probe. */
const PROBE_DELAY_MS = 150;
/** The time between the probes for attempts that have already had one. */
const PROBE_INTERVAL_MS = 1000;
/** After this plus twice the recent response time, the other gateways are probed too. */
const MIN_PROBE_TIMEOUT_MS = 200;
const MAX_PROBE_TIMEOUT_MS = 1500;
/** A gateway on this machine gets the maximum: if it is silent, it is probably waiting for a CPU. */
const LOOPBACK_HOSTNAME = /^(localhost|127(\.\d+){3}|\[::1\])$/;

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
  readonly #minTimeoutMs: number;
  readonly #onProbe: ((timeMs: number) => void) | undefined;
  /** One for each attempt in flight. */
  readonly #listeners = new Set<SilenceListener>();
  #timer: ReturnType<typeof setTimeout> | undefined;
  /** Aborts the probes in flight. */
  #controller: AbortController | undefined;
  /** Whether an attempt has started since the last probe was sent. */
  #hasNewAttempt = false;
  #probedAtMs = 0;
  /** Of recent probes. A detection counts as one, so each wrong detection delays the next. */
  #responseTimeMs = 0;

  /** `probes` has one element for each gateway. `onProbe` gets the time of each that this gateway answers. */
  constructor(
    probes: Probe[],
    serverIndex: number,
    url: string,
    onProbe?: (timeMs: number) => void,
  ) {
    this.#onProbe = onProbe;
    this.#probes = probes;
    this.#serverIndex = serverIndex;
    const isLoopback = LOOPBACK_HOSTNAME.test(new URL(url).hostname);
    this.#minTimeoutMs = isLoopback ? MAX_PROBE_TIMEOUT_MS : MIN_PROBE_TIMEOUT_MS;
  }

  addListener(listener: SilenceListener): void {
    const isProbeDueSoon = this.#listeners.size > 0 && (this.#hasNewAttempt || this.#controller);
    this.#hasNewAttempt = true;
    if (!isProbeDueSoon && this.#probes.length > 1) this.#scheduleProbe();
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
    const delayMs = this.#hasNewAttempt ? PROBE_DELAY_MS : PROBE_INTERVAL_MS;
    this.#timer = setTimeout(this.#startRound.bind(this), delayMs);
  }

  #startRound(): void {
    this.#controller = new AbortController();
    this.#hasNewAttempt = false;
    this.#probedAtMs = performance.now();
    const { signal } = this.#controller;
    this.#sendProbes((index) => index === this.#serverIndex, signal);
    const timeoutMs = Math.min(this.#minTimeoutMs + 2 * this.#responseTimeMs, MAX_PROBE_TIMEOUT_MS);
    this.#timer = setTimeout(() => {
      this.#sendProbes((index) => index !== this.#serverIndex, signal);
      this.#timer = setTimeout(this.#scheduleProbe.bind(this), ROUND_TIMEOUT_MS);
    }, timeoutMs);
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
    const timeMs = performance.now() - this.#probedAtMs;
    this.#responseTimeMs = Math.max(timeMs, this.#responseTimeMs / 2);
    this.#scheduleProbe();
    if (index === this.#serverIndex) this.#onProbe?.(timeMs);
    else for (const listener of this.#listeners) listener(index);
  }
}
