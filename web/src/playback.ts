import { LatencyController } from "./latency-controller";
import { MediaBuffer, TIME_OFFSET_SECONDS } from "./media-buffer";
import type { FinalGap, Fragment, Gap } from "./session";
import { SuspensionMonitor } from "./suspension-monitor";

/** Excess buffer above which a seek is better than faster playback, in seconds. */
const SEEK_THRESHOLD_SECONDS = 1;
/** A seek across a still picture passes up to this much media, which is not reported as a gap. */
const MIN_GAP_SECONDS = 0.5;
/** Faster playback makes up a smaller backlog, which can take a second on a slow link. */
const BACKLOG_THRESHOLD_MS = 650;
/** Bounds the wait for the end of a backlog on a slow path. */
const BACKLOG_TIMEOUT_MS = 3000;
/** Starting the decoders takes at least this long, during which the live edge moves on. */
const START_LEAD_SECONDS = 0.15;
/** Browsers stop this close to the end of a buffered range, in seconds. */
const RANGE_END_MARGIN_SECONDS = 0.5;
/** The frames before a splice may be presented up to this long after it, in seconds. */
const REORDER_MARGIN_SECONDS = 0.05;
/** Browsers round the presentation time of a frame by less than this, in seconds. */
const ROUNDING_MARGIN_SECONDS = 0.0005;

/** Bounds read-ahead while paused or rewound. At 50 Mbit/s it still fits a browser's quota. */
const MAX_BUFFER_SECONDS = 12;

/** A picture that has not advanced for this long is frozen. */
const FREEZE_TIMEOUT_MS = 1500;

type FragmentTimes = Omit<Fragment, "data" | "init"> & {
  /** A seek of the player has passed it. */
  isSkipped?: boolean;
};

export interface PlaybackListener {
  /** A frame with this capture time on the publisher's clock is on screen. */
  handleDisplayed(captureTimeMs: number, sequence: number): void;
  /** Playback passed a gap, or jumped over buffered media to return to the live edge. */
  handleGap(gap: Gap): void;
}

/** Plays verified fragments in a video element, near the live edge or from a rewind position. */
export class Playback {
  /** False during a rewind, when nothing may be skipped. */
  isFollowingEdge = true;

  readonly #video: HTMLVideoElement;
  readonly #listener: PlaybackListener;
  readonly #latency = new LatencyController();
  readonly #suspension = new SuspensionMonitor();
  readonly #listeners = new AbortController();
  #frameCallback = 0;
  #buffer: MediaBuffer | undefined;
  #captureTimes: FragmentTimes[] = [];
  /** Fragments that the buffer cannot take, which wait until it has played. */
  #deferredFragments: Fragment[] = [];
  /** Where and why playback stopped when unplayed media was dropped. The next frame ends the gap. */
  #interruption: { captureTimeMs: number; reason: string } | undefined;
  #lastPosition = { seconds: 0, timeMs: -Infinity };
  #isPaused = false;
  #hasVideo = true;
  #hasPlayed = false;
  #backlogDeadlineMs: number | undefined;
  #lastUpdateMs = 0;
  /** Since when playback has waited although media is buffered. */
  #blockedSinceMs: number | undefined;
  #seekStartMs = 0;
  #seekDurationSeconds = 0;

  constructor(video: HTMLVideoElement, listener: PlaybackListener) {
    this.#video = video;
    this.#listener = listener;
    const addListener = (type: keyof HTMLMediaElementEventMap, handler: () => void) =>
      video.addEventListener(type, handler, { signal: this.#listeners.signal });
    // Media keys and the context menu act on the element directly. Browsers also pause it by
    // themselves at the end and in a hidden tab, after which playback must resume.
    addListener("pause", () => (this.#isPaused ||= !video.ended && !this.#isSuspended));
    addListener("play", () => this.setPaused(false));
    addListener("playing", () => (this.#hasPlayed = true));
    addListener("waiting", () => {
      if (this.#hasPlayed && !video.seeking) this.#latency.handleUnderrun();
    });
    addListener("seeked", () => {
      this.#seekDurationSeconds = (performance.now() - this.#seekStartMs) / 1000;
    });
    this.#observeFrames();
  }

  /** The user paused, or the browser blocked autoplay. */
  get isPaused(): boolean {
    return this.#isPaused;
  }

  get hasPlayed(): boolean {
    return this.#hasPlayed;
  }

  get isAdvancing(): boolean {
    const isRecent = performance.now() - this.#lastPosition.timeMs < FREEZE_TIMEOUT_MS;
    return this.#hasPlayed && isRecent && !this.#video.ended;
  }

  get isAudioOnly(): boolean {
    return this.#hasPlayed && !this.#hasVideo;
  }

  /** The element has a frame, even if it has not played. */
  get hasMedia(): boolean {
    const hasFrame = this.#video.readyState >= HTMLMediaElement.HAVE_CURRENT_DATA;
    return this.#hasPlayed || (hasFrame && !this.isFollowingEdge);
  }

  get hasUnplayedMedia(): boolean {
    if (this.#deferredFragments.length > 0) return true;
    const seconds = this.#measureMedia(this.#video.currentTime, Infinity);
    return seconds > RANGE_END_MARGIN_SECONDS && !this.#video.ended;
  }

  /** The name of the quality at the playhead. */
  get rendition(): string | undefined {
    return this.#captureTimes[0]?.rendition;
  }

  /** No more fragments should be pushed until the playhead advances. */
  get isBufferFull(): boolean {
    const last = this.#deferredFragments.at(-1) ?? this.#captureTimes.at(-1);
    const startSeconds = this.#buffer?.isStarted
      ? this.#video.currentTime
      : this.#captureTimes.find(({ isPreroll }) => !isPreroll && !this.isFollowingEdge)
          ?.startSeconds;
    return (last?.endSeconds ?? 0) - (startSeconds ?? Infinity) > MAX_BUFFER_SECONDS;
  }

  get targetBufferSeconds(): number {
    return this.#latency.targetSeconds;
  }

  get #isSuspended(): boolean {
    return document.hidden && this.#video.muted;
  }

  /** The type of `fragment` must be supported. */
  pushFragment(fragment: Fragment): void {
    if (this.#deferredFragments.length > 0) return this.#deferFragment(fragment);
    if (this.#buffer?.isCompatible(fragment) === false) {
      const isSkippable = fragment.isPreroll || (this.isFollowingEdge && !this.#isPaused);
      if (!isSkippable) return this.#deferFragment(fragment);
      this.interruptMedia("late");
    }
    if (!this.#buffer && !fragment.init) return;
    // After a decode error, playback restarts at the next keyframe.
    this.#buffer ??= new MediaBuffer(this.#video, fragment, () =>
      this.interruptMedia("undecodable"),
    );
    this.#hasVideo = fragment.mimeType.startsWith("video/");
    const times: FragmentTimes & Partial<Fragment> = { ...fragment };
    times.data = times.init = undefined;
    times.startSeconds += TIME_OFFSET_SECONDS;
    times.endSeconds += TIME_OFFSET_SECONDS;
    times.displaySeconds += TIME_OFFSET_SECONDS - ROUNDING_MARGIN_SECONDS;
    this.#captureTimes.push(times);
    if (fragment.backlogMs <= BACKLOG_THRESHOLD_MS || !this.isFollowingEdge)
      this.#backlogDeadlineMs = undefined;
    else this.#backlogDeadlineMs ??= performance.now() + BACKLOG_TIMEOUT_MS;
    this.#buffer.appendFragment(fragment);
  }

  /** Reports that no fragment follows for now. Repeated calls have no effect. */
  endStream(): void {
    this.#buffer?.endStream();
  }

  /** Reports the video that is missing between the last fragment and the end of the show. */
  reportFinalGap({ endCaptureTimeMs, reason }: FinalGap): void {
    const last = this.#deferredFragments.at(-1) ?? this.#captureTimes.at(-1);
    const start = last
      ? { captureTimeMs: last.captureTimeMs + (last.endSeconds - last.startSeconds) * 1000, reason }
      : this.#interruption;
    if (!last) this.#interruption = undefined;
    const seconds = (endCaptureTimeMs - (start?.captureTimeMs ?? Infinity)) / 1000;
    if (start && seconds > MIN_GAP_SECONDS)
      this.#listener.handleGap({ seconds, reason: start.reason });
  }

  /** Shows no further frame of anything pushed so far. */
  discardMedia(): void {
    this.#buffer?.detach();
    this.#buffer = undefined;
    this.#captureTimes = [];
    this.#deferredFragments = [];
    this.#hasPlayed = false;
  }

  /** Discards the media, and reports a gap with `reason` if playback resumes at a later time. */
  interruptMedia(reason: string): void {
    const [current] = this.#captureTimes;
    if (current && this.hasMedia)
      this.#interruption ??= { captureTimeMs: current.captureTimeMs, reason };
    this.discardMedia();
  }

  /** Discards the media because the user has chosen another position, which is no gap. */
  resetPosition(): void {
    this.#interruption = undefined;
    this.discardMedia();
  }

  close(): void {
    this.discardMedia();
    this.#listeners.abort();
    this.#video.cancelVideoFrameCallback(this.#frameCallback);
  }

  setPaused(isPaused: boolean): void {
    // A pause is not a frozen picture.
    if (this.#isPaused) this.#lastPosition.timeMs = performance.now();
    this.#isPaused = isPaused;
    if (isPaused) this.#video.pause();
  }

  /** Reports what the browser skipped by itself. Call it several times per fragment, also in a seek. */
  checkSuspension(): void {
    const seconds = this.#suspension.takeSkippedSeconds();
    if (seconds > MIN_GAP_SECONDS)
      this.#listener.handleGap({ seconds, reason: this.isFollowingEdge ? "late" : "suspended" });
  }

  /** Steers the playhead. Call it several times per fragment. */
  updatePosition(): void {
    const video = this.#video;
    const now = performance.now();
    const elapsedSeconds = (now - this.#lastUpdateMs) / 1000;
    this.#lastUpdateMs = now;
    if (video.currentTime !== this.#lastPosition.seconds)
      this.#lastPosition = { seconds: video.currentTime, timeMs: now };
    // Under a still picture, only the audio advances.
    const current = this.#captureTimes.find(({ endSeconds }) => endSeconds > video.currentTime);
    const isPresentingFrames = (current?.hasVideo ?? this.#hasVideo) && !document.hidden;
    if (this.#hasPlayed && !isPresentingFrames && !video.seeking)
      this.#reportDisplayed(video.currentTime);
    this.#resumeAfterGap();
    this.#pushDeferredFragments();
    if (now < (this.#backlogDeadlineMs ?? 0) && !this.isBufferFull) return;
    if (this.#buffer?.isStarted === false) this.#startBuffer(this.#buffer);
    // A seek during a pause shows its first picture, which may follow a hole.
    if (this.#isPaused && !this.isFollowingEdge && !this.hasMedia) this.#skipHole();
    if (video.buffered.length === 0 || this.#isPaused) return;

    if (!this.isFollowingEdge) video.playbackRate = 1;
    else if (!video.seeking) this.#followEdge(elapsedSeconds);
    this.#skipHole();
    if (video.paused && !video.ended) void this.#startPlaying();
  }

  #deferFragment(fragment: Fragment): void {
    this.#deferredFragments.push(fragment);
    this.endStream();
  }

  #pushDeferredFragments(): void {
    const fragments = this.#deferredFragments;
    if (fragments.length === 0 || this.#isPaused) return;
    const seconds = this.#measureMedia(this.#video.currentTime, Infinity);
    const isPlayed = seconds <= (this.isAdvancing ? 0 : RANGE_END_MARGIN_SECONDS);
    if (!this.isFollowingEdge && !this.#video.ended && !isPlayed) return;
    this.interruptMedia("late");
    fragments.forEach((fragment) => this.pushFragment(fragment));
  }

  #startBuffer(buffer: MediaBuffer): void {
    // A seek starts with the last fragment up to its target, and has passed no gap.
    while (this.#captureTimes[1]?.isPreroll) this.#captureTimes.shift();
    const [first] = this.#captureTimes;
    if (first?.isPreroll) first.gap = undefined;
    const firstSeconds = first?.startSeconds ?? 0;
    const endSeconds = this.#captureTimes.at(-1)?.endSeconds ?? 0;
    const edgeSeconds = endSeconds - this.#latency.targetSeconds;
    const isSkipping = this.isFollowingEdge && edgeSeconds > firstSeconds;
    this.#seekStartMs = performance.now();
    this.#latency.handleSeek();
    const startSeconds = isSkipping ? edgeSeconds + START_LEAD_SECONDS : firstSeconds;
    this.#markSkipped(0, startSeconds);
    buffer.startAt(startSeconds);
  }

  /** Falls back to muted playback, then to a paused state, as the autoplay policy requires. */
  async #startPlaying(): Promise<void> {
    try {
      await this.#video.play();
    } catch (error) {
      // Any other rejection means that the source was replaced or failed, which is handled there.
      if (!(error instanceof DOMException && error.name === "NotAllowedError")) return;
      this.#isPaused = this.#video.muted;
      this.#video.muted = true;
      if (!this.#isPaused) await this.#startPlaying();
    }
  }

  #followEdge(elapsedSeconds: number): void {
    const { buffered, currentTime } = this.#video;
    // A still picture extends the buffered range beyond the live edge.
    const edgeSeconds = this.#captureTimes.at(-1)?.endSeconds ?? 0;
    const bufferedSeconds = Math.min(buffered.end(buffered.length - 1), edgeSeconds) - currentTime;
    const excessSeconds = bufferedSeconds - this.#latency.targetSeconds;
    // A seek decodes from the last keyframe. Allowing for its duration prevents a seek loop.
    const threshold = SEEK_THRESHOLD_SECONDS + this.#seekDurationSeconds;

    if (excessSeconds > threshold) {
      const seconds = this.#measureMedia(currentTime, currentTime + excessSeconds);
      if (this.#hasPlayed && seconds > MIN_GAP_SECONDS)
        this.#listener.handleGap({ seconds, reason: "late" });
      this.#seekTo(currentTime + excessSeconds);
    } else {
      this.#video.playbackRate = this.#latency.updateRate(bufferedSeconds, elapsedSeconds);
    }
  }

  /** Returns the seconds of a range that fragments cover. In the others the encoder sent nothing. */
  #measureMedia(start: number, end: number): number {
    const overlaps = this.#captureTimes.map(
      ({ startSeconds, endSeconds }) => Math.min(endSeconds, end) - Math.max(startSeconds, start),
    );
    return overlaps.reduce((sum, overlap) => sum + Math.max(overlap, 0), 0);
  }

  /**
   * Seeks to the keyframe after a gap or switch if playback waits just before it. Chromium doubles the
   * audio that it needs to resume with each underrun, up to 3 s, and only a seek resets that.
   */
  #resumeAfterGap(): void {
    const { buffered, currentTime, readyState, seeking } = this.#video;
    if (readyState >= HTMLMediaElement.HAVE_FUTURE_DATA || seeking || buffered.length === 0) return;
    const next = this.#captureTimes.find(
      ({ gap, hasNewInit, startSeconds }) =>
        (Boolean(gap) || hasNewInit) && startSeconds > currentTime,
    );
    if (!next || !this.isFollowingEdge || !this.#hasPlayed || this.#isPaused) return;
    const seconds = next.startSeconds + REORDER_MARGIN_SECONDS;
    const isNear = next.startSeconds < currentTime + RANGE_END_MARGIN_SECONDS;
    if (isNear && seconds < buffered.end(buffered.length - 1)) this.#seekTo(seconds);
  }

  /** Browsers wait forever at a hole between buffered ranges. */
  #skipHole(): void {
    const { buffered, currentTime, readyState } = this.#video;
    const blockedSinceMs = this.#blockedSinceMs;
    this.#blockedSinceMs = undefined;
    if (readyState >= HTMLMediaElement.HAVE_FUTURE_DATA) return;
    for (let index = 0; index < buffered.length; index++) {
      if (buffered.start(index) > currentTime) return this.#seekTo(buffered.start(index) + 0.001);
      if (buffered.end(index) <= currentTime + RANGE_END_MARGIN_SECONDS) continue;
      // The audio may have played across a hole at which the video waits.
      this.#blockedSinceMs = blockedSinceMs ?? performance.now();
      if (performance.now() - this.#blockedSinceMs > FREEZE_TIMEOUT_MS && !this.#video.seeking)
        this.#seekTo(currentTime + RANGE_END_MARGIN_SECONDS / 2);
      return;
    }
  }

  #seekTo(seconds: number): void {
    this.#seekStartMs = performance.now();
    this.#latency.handleSeek();
    this.#markSkipped(this.#video.currentTime, seconds);
    this.#video.currentTime = seconds;
  }

  #markSkipped(start: number, end: number): void {
    for (const times of this.#captureTimes)
      if (times.endSeconds > start && times.startSeconds < end) times.isSkipped = true;
  }

  /** `currentTime` follows the audio, and advances even while the picture is frozen. */
  #observeFrames(): void {
    this.#frameCallback = this.#video.requestVideoFrameCallback(
      (_now, { mediaTime, presentedFrames }) => {
        this.#observeFrames();
        const passedDurations = this.#captureTimes
          .slice(1)
          .filter(
            ({ endSeconds, hasVideo, isSkipped }) =>
              endSeconds <= mediaTime && hasVideo && !isSkipped,
          )
          .map(({ startSeconds, endSeconds }) => endSeconds - startSeconds);
        const { droppedVideoFrames } = this.#video.getVideoPlaybackQuality();
        this.#suspension.handleFrame(passedDurations, presentedFrames, droppedVideoFrames);
        this.#reportDisplayed(mediaTime);
      },
    );
  }

  /** Makes one gap of everything between the interruption and the frame at `mediaSeconds`. */
  #endInterruption(mediaSeconds: number): void {
    const [first] = this.#captureTimes;
    if (!this.#interruption || !first) return;
    const { captureTimeMs, reason } = this.#interruption;
    this.#interruption = undefined;
    const current = this.#captureTimes.findLast(({ startSeconds }) => startSeconds <= mediaSeconds);
    const seconds = ((current ?? first).captureTimeMs - captureTimeMs) / 1000;
    if (seconds > MIN_GAP_SECONDS) first.gap = { seconds, reason: first.gap?.reason ?? reason };
  }

  #reportDisplayed(mediaSeconds: number): void {
    const times = this.#captureTimes;
    if (!this.#buffer?.isStarted) return;
    this.#endInterruption(mediaSeconds);
    while (times[0]) {
      if (times[0].gap) this.#listener.handleGap(times[0].gap);
      times[0].gap = undefined;
      if (!times[1] || times[1].displaySeconds > mediaSeconds) break;
      times.shift();
    }
    // Only the capture time of a fragment's oldest frame is signed, so the lag is an upper bound.
    if (times[0]) this.#listener.handleDisplayed(times[0].captureTimeMs, times[0].sequence);
  }
}
