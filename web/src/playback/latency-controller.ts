import { DelayEstimator, MAX_BUFFER_MS } from "../decoding/delay-estimator";
import type { Fragment } from "../session";

/** What the audio renderer and frame reordering hold back. */
const DECODER_SECONDS = 0.22;
const MAX_TARGET_SECONDS = MAX_BUFFER_MS / 1000;
/** The average follows a change of the part length within about this many fragments. */
const DURATION_SAMPLE_COUNT = 10;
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
  readonly #transit = new DelayEstimator();
  #fragmentSeconds: number | undefined;
  #minTargetSeconds = DECODER_SECONDS;
  /** What underruns have shown to be necessary. */
  #underrunTargetSeconds = 0;
  #averageSeconds: number | undefined;
  #rate = 1;

  get targetSeconds(): number {
    return Math.max(this.#underrunTargetSeconds, this.#minTargetSeconds);
  }

  /** Derives the lowest target from the length of live fragments and the jitter of their arrival. */
  handleFragment(
    nowMs: number,
    fragment: Pick<Fragment, "startSeconds" | "endSeconds" | "captureTimeMs" | "isDiscontinuity">,
    expectedJitterMs = 0,
  ): void {
    if (fragment.isDiscontinuity) this.#transit.resetBaseline();
    this.#transit.addDelay(nowMs, nowMs - fragment.captureTimeMs);
    const seconds = Math.min(fragment.endSeconds - fragment.startSeconds, 1);
    this.#fragmentSeconds ??= seconds;
    this.#fragmentSeconds += (seconds - this.#fragmentSeconds) / DURATION_SAMPLE_COUNT;
    // The target is the average of a sawtooth as high as one fragment.
    const jitterMs = Math.max(this.#transit.getJitterMs(nowMs), expectedJitterMs);
    const marginSeconds = this.#fragmentSeconds / 2 + jitterMs / 1000;
    this.#minTargetSeconds = Math.min(DECODER_SECONDS + marginSeconds, MAX_TARGET_SECONDS);
  }

  handleUnderrun(): void {
    this.#underrunTargetSeconds = Math.min(this.targetSeconds * GROWTH_FACTOR, MAX_TARGET_SECONDS);
  }

  handleSeek(): void {
    this.#averageSeconds = undefined;
  }

  /** Records that `bufferedSeconds` are ahead of the playhead, and returns the playback rate. */
  updateRate(bufferedSeconds: number, elapsedSeconds: number): number {
    const decay = Math.exp(-elapsedSeconds / DECAY_TIME_CONSTANT_SECONDS);
    this.#underrunTargetSeconds *= decay;
    const weight = 1 - Math.exp(-elapsedSeconds / SMOOTHING_TIME_CONSTANT_SECONDS);
    this.#averageSeconds ??= bufferedSeconds;
    this.#averageSeconds += weight * (bufferedSeconds - this.#averageSeconds);

    const error = this.#averageSeconds / this.targetSeconds - 1;
    if (error > 1) this.#rate = CATCH_UP_RATE;
    else if (error > TOLERANCE) this.#rate = FAST_RATE;
    else if (error < -TOLERANCE) this.#rate = SLOW_RATE;
    else if (Math.sign(error) !== Math.sign(this.#rate - 1)) this.#rate = 1;
    return this.#rate;
  }
}
