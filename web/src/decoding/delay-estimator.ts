/** Delays that start within this long of each other count as one event. */
const BUCKET_DURATION_MS = 1000;
/** The lowest delay in this long is that of the undisturbed path. */
const BASELINE_WINDOW_MS = 3000;
/** An event counts in full for this long, and then fades out for as long. */
const MEMORY_MS = 20_000;
/** Leaves half of the 5 s liveness bound for the network. */
export const MAX_BUFFER_MS = 2500;

interface Bucket {
  startMs: number;
  minMs: number;
  maxMs: number;
  /** The most by which a delay exceeded the baseline before it. */
  riseMs: number;
}

/**
 * Predicts the highest delay of a series that has an unknown constant term. Only a rise counts as jitter,
 * so the falling delays of a backlog add none.
 */
export class DelayEstimator {
  #buckets: Bucket[] = [];
  #latestMs = -Infinity;

  addDelay(nowMs: number, delayMs: number): void {
    this.#buckets = this.#buckets.filter(({ startMs }) => nowMs - startMs < 2 * MEMORY_MS);
    const riseMs = Math.min(Math.max(delayMs - this.getBaselineMs(nowMs), 0), MAX_BUFFER_MS);
    const last = this.#buckets.at(-1);
    this.#latestMs = delayMs;
    if (!last || nowMs - last.startMs >= BUCKET_DURATION_MS || last.minMs === Infinity)
      return void this.#buckets.push({ startMs: nowMs, minMs: delayMs, maxMs: delayMs, riseMs });
    last.minMs = Math.min(last.minMs, delayMs);
    last.maxMs = Math.max(last.maxMs, delayMs);
    last.riseMs = Math.max(last.riseMs, riseMs);
  }

  /** Keeps the jitter, for a series whose constant term changes now. */
  resetBaseline(): void {
    for (const bucket of this.#buckets) bucket.minMs = bucket.maxMs = Infinity;
  }

  /** Returns infinity without a recent delay. */
  getBaselineMs(nowMs: number): number {
    const recent = this.#buckets.filter(({ startMs }) => nowMs - startMs < BASELINE_WINDOW_MS);
    return Math.min(...recent.map(({ minMs }) => minMs));
  }

  /** Returns the second highest rise, since a buffer gains nothing from an event that does not recur. */
  getJitterMs(nowMs: number): number {
    const [first = 0, second = first] = this.#listRises(nowMs);
    return second;
  }

  /**
   * Returns the delay to allow for, or minus infinity without a recent one. It covers the rise of a usual second
   * with `margins.usualMs`, and the jitter and the latest delay with `margins.rareMs`.
   */
  predictDelayMs(nowMs: number, margins: { usualMs: number; rareMs: number }): number {
    const [baselineMs, rises] = [this.getBaselineMs(nowMs), this.#listRises(nowMs)];
    if (baselineMs === Infinity) return -Infinity;
    const usualMs = rises[rises.length >> 1]! + margins.usualMs;
    const bufferMs = Math.max(usualMs, this.getJitterMs(nowMs) + margins.rareMs, 0);
    const latestMs = this.#latestMs + Math.min(margins.rareMs, 0);
    return Math.max(baselineMs + Math.min(bufferMs, MAX_BUFFER_MS), latestMs);
  }

  /** Returns the highest first. A rise counts only as far as it exceeds the present baseline. */
  #listRises(nowMs: number): number[] {
    const baselineMs = this.getBaselineMs(nowMs);
    const rises = this.#buckets.map(({ startMs, maxMs, riseMs }) => {
      const weight = Math.min(2 - (nowMs - startMs) / MEMORY_MS, 1);
      return Math.max(Math.min(riseMs, maxMs - baselineMs) * weight || 0, 0);
    });
    return rises.sort((first, second) => second - first);
  }
}
