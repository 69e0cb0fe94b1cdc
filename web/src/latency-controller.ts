/** Half a 200 ms fragment, plus what the audio renderer and frame reordering hold back. */
const MIN_TARGET_SECONDS = 0.35;
/** Leaves half of the 5 s liveness bound for the network. */
const MAX_TARGET_SECONDS = 2.5;
const GROWTH_FACTOR = 1.6;
/** Without underruns the target halves in about 80 s. */
const DECAY_TIME_CONSTANT_SECONDS = 120;
/** Averages out the sawtooth of fragment arrivals. */
const SMOOTHING_TIME_CONSTANT_SECONDS = 0.5;
/** The playback rate changes only outside this share of the target. */
const TOLERANCE = 0.3;
/** Rate changes of this size are hard to notice, since browsers preserve the pitch. */
const FAST_RATE = 1.1;
const SLOW_RATE = 0.9;
/** Noticeable, so it is used only while the buffer is over twice the target. */
const CATCH_UP_RATE = 1.3;

/** Chooses how much media to buffer ahead of the playhead, and the rate that converges on it. */
export class LatencyController {
  #targetSeconds = MIN_TARGET_SECONDS;
  #averageSeconds: number | undefined;
  #rate = 1;

  get targetSeconds(): number {
    return this.#targetSeconds;
  }

  handleUnderrun(): void {
    this.#targetSeconds = Math.min(this.#targetSeconds * GROWTH_FACTOR, MAX_TARGET_SECONDS);
  }

  handleSeek(): void {
    this.#averageSeconds = undefined;
  }

  /** Records that `bufferedSeconds` are ahead of the playhead, and returns the playback rate. */
  updateRate(bufferedSeconds: number, elapsedSeconds: number): number {
    const decay = Math.exp(-elapsedSeconds / DECAY_TIME_CONSTANT_SECONDS);
    this.#targetSeconds = Math.max(this.#targetSeconds * decay, MIN_TARGET_SECONDS);
    const weight = 1 - Math.exp(-elapsedSeconds / SMOOTHING_TIME_CONSTANT_SECONDS);
    this.#averageSeconds ??= bufferedSeconds;
    this.#averageSeconds += weight * (bufferedSeconds - this.#averageSeconds);

    const error = this.#averageSeconds / this.#targetSeconds - 1;
    if (error > 1) this.#rate = CATCH_UP_RATE;
    else if (error > TOLERANCE) this.#rate = FAST_RATE;
    else if (error < -TOLERANCE) this.#rate = SLOW_RATE;
    else if (Math.sign(error) !== Math.sign(this.#rate - 1)) this.#rate = 1;
    return this.#rate;
  }
}
