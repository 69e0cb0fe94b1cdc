// Chromium delays a WebTransport dial by 10 ms, doubled for each dial of the page that is pending, or that failed or
// was cancelled in the last five minutes. Ten such dials block the player. See journal/webtransport.md.

/** Dials that may be pending at once, or unanswered in a row before the pauses begin. */
const BURST_COUNT = 3;
/** A relay that has been silent for this long no longer holds up other dials. */
const PENDING_TIMEOUT_MS = 1000;
const PAUSE_MS = { min: 250, max: 16_000 };
/** How long a relay that failed while others answered is not dialled. */
const BACKOFF_MS = { min: 15_000, max: 300_000 };
/** Bytes that arrived this shortly before a failure show that its cause is the relay, and not the network. */
const RECENT_INPUT_MS = 3000;

export interface Dial {
  address: string;
  /** Opens the session, and returns whether its handshake succeeded. */
  start: () => Promise<boolean>;
  /** Called in place of `start` if the relay has failed recently, or has yet to answer another dial. */
  reject: () => void;
}

/** Decides when each WebTransport dial of a page starts. */
export class DialLimiter {
  readonly #queue = new Set<Dial>();
  readonly #startTimes = new Map<Dial, number>();
  readonly #backoffs = new Map<string, { durationMs: number; endMs: number }>();
  /** The dials since any relay last sent anything. */
  #unansweredCount = 0;
  #inputMs = -Infinity;
  #dialMs = 0;
  #timer: ReturnType<typeof setTimeout> | undefined;

  add(dial: Dial): void {
    this.#queue.add(dial);
    queueMicrotask(() => this.#startDials());
  }

  /** Removes `dial` unless it has started. */
  remove(dial: Dial): void {
    this.#queue.delete(dial);
  }

  /** Records that some session has received bytes. */
  recordInput(): void {
    [this.#unansweredCount, this.#inputMs] = [0, performance.now()];
    if (this.#queue.size > 0) this.#startDials();
  }

  #startDials(): void {
    clearTimeout(this.#timer);
    for (const dial of this.#queue) {
      const nowMs = performance.now();
      const isRejected =
        nowMs < (this.#backoffs.get(dial.address)?.endMs ?? 0) ||
        [...this.#startTimes.keys()].some(({ address }) => address === dial.address);
      const delayMs = this.#computeStartMs() - nowMs;
      if (!isRejected && delayMs > 0) {
        this.#timer = setTimeout(() => this.#startDials(), delayMs);
        return;
      }
      this.#queue.delete(dial);
      if (isRejected) dial.reject();
      else void this.#runDial(dial, nowMs);
    }
  }

  #computeStartMs(): number {
    const excessCount = this.#unansweredCount - BURST_COUNT;
    const pauseMs = excessCount < 0 ? 0 : Math.min(PAUSE_MS.min * 4 ** excessCount, PAUSE_MS.max);
    const pendingMs = [...this.#startTimes.values()].at(-BURST_COUNT) ?? -Infinity;
    return Math.max(this.#dialMs + pauseMs, pendingMs + PENDING_TIMEOUT_MS);
  }

  async #runDial(dial: Dial, startMs: number): Promise<void> {
    this.#startTimes.set(dial, (this.#dialMs = startMs));
    this.#unansweredCount++;
    if (await dial.start()) {
      this.#backoffs.delete(dial.address);
      this.recordInput();
    } else if (this.#inputMs > performance.now() - RECENT_INPUT_MS) {
      const previousMs = this.#backoffs.get(dial.address)?.durationMs;
      const durationMs = previousMs ? Math.min(4 * previousMs, BACKOFF_MS.max) : BACKOFF_MS.min;
      this.#backoffs.set(dial.address, { durationMs, endMs: performance.now() + durationMs });
    }
    this.#startTimes.delete(dial);
    this.#startDials();
  }
}
