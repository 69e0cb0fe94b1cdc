// Chromium delays a WebTransport dial by 10 ms, doubled for each dial of the page that is pending, or that failed or
// was cancelled in the last five minutes. Ten such dials block the player. See journal/bug-outage-blocks-chromium.md.

const PENALTY_DURATION_MS = 300_000;
/** Dials that may be in their first second at once. */
const BURST_COUNT = 3;
const PENDING_TIMEOUT_MS = 1000;
/** Pending and failed dials from which a relay must answer a probe first, without and with a working network. */
const UNPROBED_COUNT = { isolated: 3, connected: 6 };
/** Probes may be blocked, so one further dial follows this pause. It triples, which allows seven penalties in all. */
const MIN_PAUSE_MS = 4000;
/** How long a relay is not dialled after it answered a probe and no dial. It quadruples with each repeat. */
const MIN_BACKOFF_MS = 15_000;
/** Bytes that arrived this recently show that the network works. */
const RECENT_INPUT_MS = 3000;
const POLL_INTERVAL_MS = 250;

export interface Dial {
  address: string;
  /** Opens the session, and returns whether its handshake succeeded. */
  start: () => Promise<boolean>;
  /** Called in place of `start` if the relay has a backoff, or has yet to answer another dial. */
  reject: () => void;
}

/** Calls `handleAnswer` if the relay at `address` answers before the returned function is called. */
export type StartProbe = (address: string, handleAnswer: () => void) => () => void;

interface Attempt {
  address: string;
  /** When it started or, once it has, when it failed. */
  timeMs: number;
  isProbed: boolean;
}

/** Decides when each WebTransport dial of a page starts. */
export class DialLimiter {
  readonly #startProbe: StartProbe;
  readonly #queue = new Map<Dial, { stopProbe?: () => void; isAnswered: boolean }>();
  readonly #pending = new Set<Attempt>();
  #failures: Attempt[] = [];
  #inputMs = -Infinity;
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(startProbe: StartProbe) {
    this.#startProbe = startProbe;
  }

  add(dial: Dial): void {
    this.#queue.set(dial, { isAnswered: false });
    queueMicrotask(() => this.#startDials());
  }

  /** Removes `dial` unless it has started. */
  remove(dial: Dial): void {
    this.#queue.get(dial)?.stopProbe?.();
    this.#queue.delete(dial);
  }

  /** Records that some session has received bytes. */
  recordInput(): void {
    this.#inputMs = performance.now();
  }

  #startDials(): void {
    clearTimeout(this.#timer);
    const nowMs = performance.now();
    this.#failures = this.#failures.filter(({ timeMs }) => nowMs - timeMs < PENALTY_DURATION_MS);
    for (const [dial, entry] of this.#queue) {
      const recent = [...this.#pending].filter(({ timeMs }) => nowMs - timeMs < PENDING_TIMEOUT_MS);
      const isAllowed = entry.isAnswered || this.#allowsUnprobedDial(dial.address, nowMs);
      if (this.#isRejected(dial.address, nowMs)) {
        this.remove(dial);
        dial.reject();
      } else if (isAllowed && recent.length < BURST_COUNT) {
        this.remove(dial);
        void this.#runDial(dial, entry.isAnswered);
      } else if (this.#failures.length > 0 || recent.length < this.#pending.size) {
        entry.stopProbe ??= this.#startProbe(dial.address, () => {
          entry.isAnswered = true;
          this.#startDials();
        });
      }
    }
    if (this.#queue.size > 0) this.#timer = setTimeout(() => this.#startDials(), POLL_INTERVAL_MS);
  }

  #isRejected(address: string, nowMs: number): boolean {
    const failures = this.#failures.filter((it) => it.address === address && it.isProbed);
    const backoffMs = MIN_BACKOFF_MS * 4 ** (failures.length - 1);
    return (
      nowMs - (failures.at(-1)?.timeMs ?? -Infinity) < backoffMs ||
      [...this.#pending].some((attempt) => attempt.address === address)
    );
  }

  #allowsUnprobedDial(address: string, nowMs: number): boolean {
    const penaltyCount = this.#failures.length + this.#pending.size;
    const failures = this.#failures.filter((failure) => failure.address === address);
    if (failures.some(({ isProbed }) => isProbed)) return false;
    const network = nowMs - this.#inputMs < RECENT_INPUT_MS ? "connected" : "isolated";
    if (failures.length === 0 && penaltyCount < UNPROBED_COUNT[network]) return true;
    const pauseMs = MIN_PAUSE_MS * 3 ** (penaltyCount - UNPROBED_COUNT.isolated);
    return this.#pending.size === 0 && nowMs - this.#failures.at(-1)!.timeMs >= pauseMs;
  }

  async #runDial(dial: Dial, isProbed: boolean): Promise<void> {
    const attempt = { address: dial.address, timeMs: performance.now(), isProbed };
    this.#pending.add(attempt);
    if (await dial.start()) this.recordInput();
    else this.#failures.push({ ...attempt, timeMs: performance.now() });
    this.#pending.delete(attempt);
    this.#startDials();
  }
}
