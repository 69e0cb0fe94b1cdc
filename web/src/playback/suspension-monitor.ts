/** A visible page whose timers do not run for this long was suspended or blocked. */
const MIN_SUSPENSION_MS = 1500;
/** A browser catches up within this long after it resumes. */
const RECOVERY_TIMEOUT_MS = 5000;
/** Jumps that are closer together are one gap. */
const MAX_JUMP_INTERVAL_MS = 500;

/**
 * Measures the video that a browser skips by itself after a suspension. Without sound, playback follows
 * the system clock, which has kept running.
 */
export class SuspensionMonitor {
  /** When the timers last ran, unless the page was hidden then. */
  #lastUpdateMs = Infinity;
  #resumeMs = -Infinity;
  #lastJumpMs = 0;
  #skippedSeconds = 0;
  #presentedCount = 0;
  #droppedCount = 0;

  /**
   * Takes the durations of the fragments between the last reported frame and this one, and the
   * element's frame counters.
   */
  handleFrame(passedDurations: number[], presentedCount: number, droppedCount: number): void {
    const now = this.#updateClock();
    // While only the page's thread is blocked, frames are presented without a report.
    const isSkipped =
      presentedCount - this.#presentedCount <= passedDurations.length ||
      droppedCount - this.#droppedCount >= passedDurations.length;
    [this.#presentedCount, this.#droppedCount] = [presentedCount, droppedCount];
    if (!isSkipped || now - this.#resumeMs > RECOVERY_TIMEOUT_MS) return;
    for (const seconds of passedDurations) {
      this.#skippedSeconds += seconds;
      this.#lastJumpMs = now;
    }
  }

  /** Returns the length of a completed skip, once. Call it several times a second. */
  takeSkippedSeconds(): number {
    if (this.#updateClock() - this.#lastJumpMs < MAX_JUMP_INTERVAL_MS) return 0;
    const seconds = this.#skippedSeconds;
    this.#skippedSeconds = 0;
    return seconds;
  }

  #updateClock(): number {
    const now = performance.now();
    if (now - this.#lastUpdateMs > MIN_SUSPENSION_MS) this.#resumeMs = now;
    this.#lastUpdateMs = document.hidden ? Infinity : now;
    return now;
  }
}
