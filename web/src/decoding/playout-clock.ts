import { DelayEstimator } from "./delay-estimator";
import type { PathEstimate } from "./messages";

/** How late a picture may be, and then is shown at once: usually by a frame, and rarely by less than a freeze. */
const PICTURE_TOLERANCE = { usualMs: 30, rareMs: 100 };
/** Such jitter comes from retransmissions, which can take twice as long the next time. Less gets half. */
const RETRANSMISSION_JITTER_MS = 120;
/** Other jitter does not double, but the same stall delays a frame by up to one frame interval more or less. */
const BASE_HEADROOM_MS = 35;
const MAX_HEADROOM_MS = 300;
/** Excess buffer above which a jump is better than faster playback. */
const JUMP_THRESHOLD_MS = 1000;
/** The threshold while a backlog arrives, which is until no jump has been needed for `BURST_TIMEOUT_MS`. */
const BURST_JUMP_THRESHOLD_MS = 40;
const BURST_TIMEOUT_MS = 250;
/** Bounds the wait for the end of a backlog on a slow path. */
export const JOIN_TIMEOUT_MS = 3000;
/** The most by which the speed differs from real time. With sound it is hard to notice. */
const MAX_RATE_CHANGE = { audible: 0.1, silent: 0.25 };
/** The time constant with which a small error disappears. */
const CORRECTION_TIME_MS = 300;
/** Sound that has been absent for this long no longer has priority over the picture. */
const SOUND_TIMEOUT_MS = 1000;

/** The arrival of a fragment. Times are media times in milliseconds. */
export interface Arrival {
  /** The decode time of its first picture. */
  videoMs: number | undefined;
  /** The time of its first sound. */
  audioMs: number | undefined;
  /** On the publisher's clock. */
  captureTimeMs: number;
  isDiscontinuity: boolean;
}

/** How long after its arrival each track can be presented at the earliest. */
export interface OutputDelays {
  videoMs: number;
  /** Undefined unless sound is played. */
  audioMs: number | undefined;
}

/**
 * Decides the media time to present. It stays as near the live edge as the measured jitter allows: late
 * media sets it back, and it returns by running faster, or by a jump.
 */
export class PlayoutClock {
  delays: OutputDelays = { videoMs: 0, audioMs: undefined };
  path: PathEstimate = { roundTripMs: 0, expectedJitterMs: 0 };
  readonly #video = new DelayEstimator();
  readonly #audio = new DelayEstimator();
  /** From the publisher to here, without the encoder's timing. */
  readonly #transit = new DelayEstimator();
  /** Local time minus media time. */
  #offsetMs = NaN;
  #lastUpdateMs = 0;
  #lastSoundMs = -Infinity;
  #burstEndMs = 0;
  #joinDeadlineMs = 0;
  #bufferMs = 0;

  /** The first backlog is still arriving. */
  isJoining(nowMs: number): boolean {
    return nowMs < Math.min(this.#burstEndMs, this.#joinDeadlineMs);
  }

  /** The delay that is added to the fastest arrivals. */
  get bufferMs(): number {
    return this.#bufferMs;
  }

  /** Returns NaN before the first fragment. */
  getMediaTimeMs(nowMs: number): number {
    return nowMs - this.#offsetMs;
  }

  /** Returns how far the clock jumps forward, or 0 while it joins. */
  handleArrival(nowMs: number, arrival: Arrival): number {
    const { videoMs, audioMs, captureTimeMs, isDiscontinuity } = arrival;
    if (isDiscontinuity)
      for (const estimator of [this.#video, this.#audio, this.#transit]) estimator.resetBaseline();
    this.#transit.addDelay(nowMs, nowMs - captureTimeMs);
    if (videoMs !== undefined) this.#video.addDelay(nowMs, nowMs - videoMs);
    if (audioMs !== undefined) {
      this.#audio.addDelay(nowMs, nowMs - audioMs);
      this.#lastSoundMs = nowMs;
    }
    const targetMs = this.#computeTargetMs(nowMs);
    if (Number.isNaN(this.#offsetMs)) {
      this.#joinDeadlineMs = nowMs + JOIN_TIMEOUT_MS;
      this.#offsetMs = Infinity;
    } else if (!this.isJoining(nowMs)) {
      this.#joinDeadlineMs = 0;
    }
    // A late picture must not interrupt the sound.
    const [timeMs, delayMs] = this.#isAudible(nowMs)
      ? [audioMs, this.delays.audioMs!]
      : [videoMs, this.delays.videoMs - PICTURE_TOLERANCE.rareMs];
    const requiredMs = nowMs - (timeMs ?? Infinity) + delayMs;
    this.#offsetMs = Math.max(this.#offsetMs, this.isJoining(nowMs) ? targetMs : requiredMs);

    const excessMs = this.#offsetMs - targetMs;
    const isBurst = nowMs < this.#burstEndMs;
    if (excessMs <= (isBurst ? BURST_JUMP_THRESHOLD_MS : JUMP_THRESHOLD_MS)) return 0;
    this.#offsetMs = targetMs;
    // A backlog that drains slowly is played faster, not in a series of jumps.
    if (!isBurst || excessMs > JUMP_THRESHOLD_MS || this.isJoining(nowMs))
      this.#burstEndMs = nowMs + BURST_TIMEOUT_MS;
    return this.isJoining(nowMs) ? 0 : excessMs;
  }

  /** Steers the clock towards its target. Call it at least once a frame. */
  updateOffset(nowMs: number): void {
    const elapsedMs = Math.min(nowMs - this.#lastUpdateMs, CORRECTION_TIME_MS);
    this.#lastUpdateMs = nowMs;
    const errorMs = this.#computeTargetMs(nowMs) - this.#offsetMs;
    if (!Number.isFinite(errorMs)) return;
    const limit = MAX_RATE_CHANGE[this.#isAudible(nowMs) ? "audible" : "silent"];
    this.#offsetMs += Math.min(Math.max(errorMs / CORRECTION_TIME_MS, -limit), limit) * elapsedMs;
  }

  #isAudible(nowMs: number): boolean {
    return this.delays.audioMs !== undefined && nowMs - this.#lastSoundMs < SOUND_TIMEOUT_MS;
  }

  #computeTargetMs(nowMs: number): number {
    const jitterMs = this.#transit.getJitterMs(nowMs);
    const { roundTripMs, expectedJitterMs } = this.path;
    const share = Math.min(Math.max(jitterMs / RETRANSMISSION_JITTER_MS, 0.5), 1);
    const lossMs = Math.min(jitterMs * share, BASE_HEADROOM_MS + 2 * roundTripMs, MAX_HEADROOM_MS);
    const headroomMs = Math.max(lossMs, expectedJitterMs - jitterMs);
    const { videoMs, audioMs } = this.delays;
    const { usualMs, rareMs } = PICTURE_TOLERANCE;
    const silentMargins = { usualMs: -usualMs, rareMs: headroomMs - rareMs };
    const targetMs = Math.max(
      this.#video.predictDelayMs(nowMs, silentMargins) + videoMs,
      audioMs === undefined
        ? this.#audio.predictDelayMs(nowMs, silentMargins)
        : this.#audio.predictDelayMs(nowMs, { usualMs: 0, rareMs: headroomMs }) + audioMs,
    );
    const baselineMs = Math.min(this.#video.getBaselineMs(nowMs), this.#audio.getBaselineMs(nowMs));
    if (baselineMs < Infinity) this.#bufferMs = Math.max(targetMs - baselineMs, 0);
    return targetMs;
  }
}
