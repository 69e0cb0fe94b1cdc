import type { FinalGap, Fragment, Gap } from "../session";

/** A seek across a still picture passes up to this much media, which is not reported as a gap. */
const MIN_GAP_SECONDS = 0.5;

export type LogEntry = Omit<Fragment, "media"> & {
  /** A seek of the player has passed it. */
  isSkipped?: boolean;
};

export interface PlaybackListener {
  /** A frame with this capture time on the publisher's clock is on screen. */
  handleDisplayed(captureTimeMs: number, sequence: number): void;
  /** Playback passed a gap that ends at `captureTimeMs`, or else jumped over buffered media. */
  handleGap(gap: Gap, captureTimeMs?: number): void;
}

/** The fragments from the one on display to the newest. It reports each gap as playback passes it. */
export class FragmentLog {
  readonly #listener: PlaybackListener;
  #entries: LogEntry[] = [];
  /** Where and why playback stopped when unplayed media was dropped. The next frame ends the gap. */
  #interruption: { captureTimeMs: number; reason: string } | undefined;

  constructor(listener: PlaybackListener) {
    this.#listener = listener;
  }

  get entries(): readonly LogEntry[] {
    return this.#entries;
  }

  addEntry(entry: LogEntry): void {
    this.#entries.push(entry);
  }

  clearEntries(): void {
    this.#entries = [];
  }

  /** A seek starts with the last fragment up to its target, and has passed no gap. */
  removePreroll(): void {
    while (this.#entries[1]?.isPreroll) this.#entries.shift();
    if (this.#entries[0]?.isPreroll) this.#entries[0].gap = undefined;
  }

  startInterruption(reason: string): void {
    const [current] = this.#entries;
    if (current) this.#interruption ??= { captureTimeMs: current.captureTimeMs, reason };
  }

  cancelInterruption(): void {
    this.#interruption = undefined;
  }

  /** Returns the seconds of a range that fragments cover. In the others the encoder sent nothing. */
  measureMedia(start: number, end: number): number {
    const overlaps = this.#entries.map(
      ({ startSeconds, endSeconds }) => Math.min(endSeconds, end) - Math.max(startSeconds, start),
    );
    return overlaps.reduce((sum, overlap) => sum + Math.max(overlap, 0), 0);
  }

  /** Reports media that playback has passed without presenting it. */
  reportSkip(seconds: number, reason: string): void {
    if (seconds > MIN_GAP_SECONDS) this.#listener.handleGap({ seconds, reason });
  }

  /** Reports the video that is missing between the fragment `last` and the end of the show. */
  reportFinalGap({ endCaptureTimeMs, reason }: FinalGap, last = this.#entries.at(-1)): void {
    const start = last
      ? { captureTimeMs: last.captureTimeMs + (last.endSeconds - last.startSeconds) * 1000, reason }
      : this.#interruption;
    if (!last) this.#interruption = undefined;
    if (start) this.reportSkip((endCaptureTimeMs - start.captureTimeMs) / 1000, start.reason);
  }

  /** Reports that the entry at `index` is on display, and removes those before it. */
  reportDisplayed(index: number): void {
    const [first, current] = [this.#entries[0], this.#entries[index]];
    if (!first || !current) return;
    // Everything between the interruption and this frame is one gap.
    if (this.#interruption) {
      const { captureTimeMs, reason } = this.#interruption;
      const seconds = (current.captureTimeMs - captureTimeMs) / 1000;
      if (seconds > MIN_GAP_SECONDS) first.gap = { seconds, reason: first.gap?.reason ?? reason };
      this.#interruption = undefined;
    }
    for (const entry of [...this.#entries.splice(0, index), current]) {
      if (entry.gap) this.#listener.handleGap(entry.gap, entry.captureTimeMs);
      entry.gap = undefined;
    }
    // Only the capture time of a fragment's oldest frame is signed, so the lag is an upper bound.
    this.#listener.handleDisplayed(current.captureTimeMs, current.sequence);
  }
}
