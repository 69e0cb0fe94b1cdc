import type { Fragment } from "../session";
import { LatencyController } from "./latency-controller";
import { MediaBuffer, TIME_OFFSET_SECONDS } from "./media-buffer";
import {
  FREEZE_TIMEOUT_MS,
  MAX_BUFFER_SECONDS,
  type Renderer,
  type RendererHost,
  type Surface,
} from "./renderer";
import { SuspensionMonitor } from "./suspension-monitor";

/** Excess buffer above which a seek is better than faster playback, in seconds. */
const SEEK_THRESHOLD_SECONDS = 1;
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

/** Plays in a video element with Media Source Extensions, near the live edge or from a rewind position. */
export class MseRenderer implements Renderer {
  readonly #surface: Surface;
  readonly #video: HTMLVideoElement;
  readonly #host: RendererHost;
  readonly #latency = new LatencyController();
  readonly #suspension = new SuspensionMonitor();
  readonly #listeners = new AbortController();
  #frameCallback = 0;
  #buffer: MediaBuffer | undefined;
  /** Fragments that the buffer cannot take, which wait until it has played. */
  #deferredFragments: Fragment[] = [];
  #lastPosition = { seconds: 0, timeMs: -Infinity };
  /** The media time of the last frame that the element has presented. */
  #presentedSeconds = 0;
  #hasVideo = true;
  #hasPlayed = false;
  #backlogDeadlineMs: number | undefined;
  #lastUpdateMs = 0;
  /** Since when playback has waited although media is buffered. */
  #blockedSinceMs: number | undefined;
  #seekStartMs = 0;
  #seekDurationSeconds = 0;

  constructor(surface: Surface, host: RendererHost) {
    const { video } = surface;
    [this.#surface, this.#video, this.#host] = [surface, video, host];
    const addListener = (type: keyof HTMLMediaElementEventMap, handler: () => void) =>
      video.addEventListener(type, handler, { signal: this.#listeners.signal });
    // Media keys and the context menu act on the element directly. Browsers also pause it by
    // themselves at the end and in a hidden tab, after which playback must resume.
    addListener("pause", () => {
      if (this.#buffer && video.paused && !video.ended && !this.#isSuspended) host.setPaused(true);
    });
    addListener("play", () => {
      if (!video.paused) host.setPaused(false);
    });
    addListener("playing", () => (this.#hasPlayed = true));
    addListener("waiting", () => {
      if (this.#hasPlayed && !video.seeking) this.#latency.handleUnderrun();
    });
    addListener("seeked", () => {
      this.#seekDurationSeconds = (performance.now() - this.#seekStartMs) / 1000;
    });
    this.#observeFrames();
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

  get hasMedia(): boolean {
    const hasFrame = this.#video.readyState >= HTMLMediaElement.HAVE_CURRENT_DATA;
    return this.#hasPlayed || (hasFrame && !this.#host.isFollowingEdge);
  }

  get hasUnplayedMedia(): boolean {
    if (this.#deferredFragments.length > 0) return true;
    const seconds = this.#host.log.measureMedia(this.#video.currentTime, Infinity);
    return seconds > RANGE_END_MARGIN_SECONDS && !this.#video.ended;
  }

  get deferredFragment(): Fragment | undefined {
    return this.#deferredFragments.at(-1);
  }

  get readAheadSeconds(): number {
    const last = this.#deferredFragments.at(-1) ?? this.#host.log.entries.at(-1);
    const startSeconds = this.#buffer?.isStarted
      ? this.#video.currentTime
      : this.#host.log.entries.find(({ isPreroll }) => !isPreroll && !this.#host.isFollowingEdge)
          ?.startSeconds;
    return (last?.endSeconds ?? 0) - (startSeconds ?? Infinity);
  }

  get targetBufferSeconds(): number {
    return this.#latency.targetSeconds;
  }

  get #isSuspended(): boolean {
    return document.hidden && this.#video.muted;
  }

  pushFragment(fragment: Fragment): void {
    if (this.#deferredFragments.length > 0) return this.#deferFragment(fragment);
    if (this.#buffer?.isCompatible(fragment) === false) {
      const isSkippable =
        fragment.isPreroll || (this.#host.isFollowingEdge && !this.#host.isPaused);
      if (!isSkippable) return this.#deferFragment(fragment);
      this.#host.interruptMedia("late");
    }
    if (!this.#buffer && !fragment.isKeyframe) return;
    // After a decode error, playback restarts at the next keyframe.
    this.#buffer ??= new MediaBuffer(this.#video, fragment, () =>
      this.#host.interruptMedia("undecodable"),
    );
    this.#hasVideo = fragment.mimeType.startsWith("video/");
    const { media, ...times } = fragment;
    if (media.kind !== "boxes") return;
    if (this.#host.isFollowingEdge)
      this.#latency.handleFragment(performance.now(), fragment, this.#host.path.expectedJitterMs);
    times.startSeconds += TIME_OFFSET_SECONDS;
    times.endSeconds += TIME_OFFSET_SECONDS;
    times.displaySeconds += TIME_OFFSET_SECONDS - ROUNDING_MARGIN_SECONDS;
    this.#host.log.addEntry(times);
    if (fragment.backlogMs <= BACKLOG_THRESHOLD_MS || !this.#host.isFollowingEdge)
      this.#backlogDeadlineMs = undefined;
    else this.#backlogDeadlineMs ??= performance.now() + BACKLOG_TIMEOUT_MS;
    this.#buffer.appendFragment(fragment, media);
  }

  endStream(): void {
    this.#buffer?.endStream();
  }

  discardMedia(): void {
    this.#buffer?.detach();
    this.#buffer = undefined;
    this.#deferredFragments = [];
    [this.#hasPlayed, this.#presentedSeconds] = [false, 0];
  }

  close(): void {
    this.discardMedia();
    this.#listeners.abort();
    this.#video.cancelVideoFrameCallback(this.#frameCallback);
  }

  applyPause(wasPaused: boolean): void {
    // A pause is not a frozen picture.
    if (wasPaused) this.#lastPosition.timeMs = performance.now();
    if (this.#host.isPaused) this.#video.pause();
  }

  reportSkips(): void {
    const reason = this.#host.isFollowingEdge ? "late" : "suspended";
    this.#host.log.reportSkip(this.#suspension.takeSkippedSeconds(), reason);
  }

  updatePosition(): void {
    const video = this.#video;
    const now = performance.now();
    const elapsedSeconds = (now - this.#lastUpdateMs) / 1000;
    this.#lastUpdateMs = now;
    if (video.currentTime !== this.#lastPosition.seconds)
      this.#lastPosition = { seconds: video.currentTime, timeMs: now };
    // Under a still picture, only the audio advances.
    const current = this.#host.log.entries.find(({ endSeconds }) => endSeconds > video.currentTime);
    const isPresentingFrames = (current?.hasVideo ?? this.#hasVideo) && !document.hidden;
    if (this.#hasPlayed && !isPresentingFrames && !video.seeking)
      this.#reportDisplayed(video.currentTime);
    this.#resumeAfterGap();
    this.#pushDeferredFragments();
    if (now < (this.#backlogDeadlineMs ?? 0) && this.readAheadSeconds <= MAX_BUFFER_SECONDS) return;
    if (this.#buffer?.isStarted === false) this.#startBuffer(this.#buffer);
    // A seek during a pause shows its first picture, which may follow a hole.
    if (this.#host.isPaused && !this.#host.isFollowingEdge && !this.hasMedia) this.#skipHole();
    if (video.buffered.length === 0 || this.#host.isPaused) return;

    if (!this.#host.isFollowingEdge) video.playbackRate = 1;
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
    if (fragments.length === 0 || this.#host.isPaused) return;
    const seconds = this.#host.log.measureMedia(this.#video.currentTime, Infinity);
    const isPlayed = seconds <= (this.isAdvancing ? 0 : RANGE_END_MARGIN_SECONDS);
    if (!this.#host.isFollowingEdge && !this.#video.ended && !isPlayed) return;
    this.#host.interruptMedia("late");
    fragments.forEach((fragment) => this.pushFragment(fragment));
  }

  #startBuffer(buffer: MediaBuffer): void {
    this.#host.log.removePreroll();
    const [first] = this.#host.log.entries;
    const firstSeconds = first?.startSeconds ?? 0;
    const endSeconds = this.#host.log.entries.at(-1)?.endSeconds ?? 0;
    const edgeSeconds = endSeconds - this.#latency.targetSeconds;
    const isSkipping = this.#host.isFollowingEdge && edgeSeconds > firstSeconds;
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
      if (this.#video.muted) return this.#host.setPaused(true);
      this.#surface.blockSound();
      await this.#startPlaying();
    }
  }

  #followEdge(elapsedSeconds: number): void {
    const { buffered, currentTime } = this.#video;
    // A still picture extends the buffered range beyond the live edge.
    const edgeSeconds = this.#host.log.entries.at(-1)?.endSeconds ?? 0;
    const bufferedSeconds = Math.min(buffered.end(buffered.length - 1), edgeSeconds) - currentTime;
    const excessSeconds = bufferedSeconds - this.#latency.targetSeconds;
    // A seek decodes from the last keyframe. Allowing for its duration prevents a seek loop.
    const threshold = SEEK_THRESHOLD_SECONDS + this.#seekDurationSeconds;
    // While Chromium's sound device stalls, `currentTime` stops and the picture goes on. A seek would repeat frames.
    const isPictureBehind = this.#presentedSeconds < currentTime + excessSeconds / 2;

    if (excessSeconds > threshold && isPictureBehind) {
      const seconds = this.#host.log.measureMedia(currentTime, currentTime + excessSeconds);
      if (this.#hasPlayed) this.#host.log.reportSkip(seconds, "late");
      this.#seekTo(currentTime + excessSeconds);
    } else {
      this.#video.playbackRate = this.#latency.updateRate(bufferedSeconds, elapsedSeconds);
    }
  }

  /**
   * Seeks to the keyframe after a gap or switch if playback waits just before it. Chromium doubles the
   * audio that it needs to resume with each underrun, up to 3 s, and only a seek resets that.
   */
  #resumeAfterGap(): void {
    const { buffered, currentTime, readyState, seeking } = this.#video;
    if (readyState >= HTMLMediaElement.HAVE_FUTURE_DATA || seeking || buffered.length === 0) return;
    const next = this.#host.log.entries.find(
      ({ gap, hasNewInit, startSeconds }) =>
        (Boolean(gap) || hasNewInit) && startSeconds > currentTime,
    );
    if (!next || !this.#host.isFollowingEdge || !this.#hasPlayed || this.#host.isPaused) return;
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
    for (const times of this.#host.log.entries)
      if (times.endSeconds > start && times.startSeconds < end) times.isSkipped = true;
  }

  /** `currentTime` follows the audio, and advances even while the picture is frozen. */
  #observeFrames(): void {
    this.#frameCallback = this.#video.requestVideoFrameCallback(
      (_now, { mediaTime, presentedFrames }) => {
        this.#observeFrames();
        this.#presentedSeconds = mediaTime;
        const passedDurations = this.#host.log.entries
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

  #reportDisplayed(mediaSeconds: number): void {
    if (!this.#buffer?.isStarted) return;
    const { entries } = this.#host.log;
    let index = 0;
    while ((entries[index + 1]?.displaySeconds ?? Infinity) <= mediaSeconds) index++;
    this.#host.log.reportDisplayed(index);
  }
}
