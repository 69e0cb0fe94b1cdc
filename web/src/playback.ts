import { LatencyController } from "./latency-controller";
import { MediaBuffer, TIME_OFFSET_SECONDS } from "./media-buffer";
import type { Fragment } from "./session";

/** Excess buffer above which a seek is better than faster playback, in seconds. */
const SEEK_THRESHOLD_SECONDS = 1;
/** While more than this is announced but not delivered, a seek would land on a stale frame. */
const BACKLOG_THRESHOLD_MS = 100;
/** Bounds the wait for the end of a backlog on a slow path. */
const BACKLOG_TIMEOUT_MS = 3000;
/** Starting the decoders takes at least this long, during which the live edge moves on. */
const START_LEAD_SECONDS = 0.15;
/** Browsers stop this close to the end of a buffered range, in seconds. */
const RANGE_END_MARGIN_SECONDS = 0.5;

/** Bounds read-ahead while paused or rewound. At 50 Mbit/s it still fits a browser's quota. */
const MAX_BUFFER_SECONDS = 12;

export interface PlaybackListener {
  /** A frame with this capture time on the publisher's clock is on screen. */
  handleDisplayed(captureTimeMs: number): void;
  /** Playback jumped over buffered media to return to the live edge. */
  handleSkip(seconds: number): void;
}

/** Plays verified fragments in a video element, near the live edge or from a rewind position. */
export class Playback {
  /** False during a rewind, when nothing may be skipped. */
  isFollowingEdge = true;

  readonly #video: HTMLVideoElement;
  readonly #listener: PlaybackListener;
  readonly #latency = new LatencyController();
  readonly #listeners = new AbortController();
  #frameCallback = 0;
  #buffer: MediaBuffer | undefined;
  #captureTimes: Pick<Fragment, "startSeconds" | "endSeconds" | "captureTimeMs" | "hasVideo">[] =
    [];
  #isPaused = false;
  #hasVideo = true;
  #hasPlayed = false;
  #backlogDeadlineMs: number | undefined;
  #lastUpdateMs = 0;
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
    addListener("play", () => (this.#isPaused = false));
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

  get hasMedia(): boolean {
    return this.#buffer !== undefined;
  }

  get isAudioOnly(): boolean {
    return this.hasMedia && !this.#hasVideo;
  }

  /** No more fragments should be pushed until the playhead advances. */
  get isBufferFull(): boolean {
    const endSeconds = this.#captureTimes.at(-1)?.endSeconds ?? 0;
    return endSeconds - this.#video.currentTime > MAX_BUFFER_SECONDS;
  }

  get targetBufferSeconds(): number {
    return this.#latency.targetSeconds;
  }

  get #isSuspended(): boolean {
    return document.hidden && this.#video.muted;
  }

  /** Returns false if the browser cannot decode the fragment. */
  pushFragment(fragment: Fragment): boolean {
    if (!MediaBuffer.isSupported(fragment.mimeType)) return false;
    if (this.#buffer?.isCompatible(fragment.mimeType) === false) this.discardMedia();
    if (!this.#buffer && !fragment.init) return true;
    // After a decode error, playback restarts at the next keyframe.
    this.#buffer ??= new MediaBuffer(this.#video, fragment.mimeType, () => this.discardMedia());
    this.#hasVideo = fragment.mimeType.startsWith("video/");
    this.#captureTimes.push({
      startSeconds: fragment.startSeconds + TIME_OFFSET_SECONDS,
      endSeconds: fragment.endSeconds + TIME_OFFSET_SECONDS,
      captureTimeMs: fragment.captureTimeMs,
      hasVideo: fragment.hasVideo,
    });
    if (fragment.backlogMs <= BACKLOG_THRESHOLD_MS) this.#backlogDeadlineMs = undefined;
    else this.#backlogDeadlineMs ??= performance.now() + BACKLOG_TIMEOUT_MS;
    this.#buffer.appendFragment(fragment);
    return true;
  }

  endStream(): void {
    this.#buffer?.endStream();
  }

  /** Shows no further frame of anything pushed so far. */
  discardMedia(): void {
    this.#buffer?.detach();
    this.#buffer = undefined;
    this.#captureTimes = [];
    this.#hasPlayed = false;
  }

  close(): void {
    this.discardMedia();
    this.#listeners.abort();
    this.#video.cancelVideoFrameCallback(this.#frameCallback);
  }

  setPaused(isPaused: boolean): void {
    this.#isPaused = isPaused;
    if (isPaused) this.#video.pause();
    else this.updatePosition();
  }

  /** Steers the playhead. Call it several times per fragment. */
  updatePosition(): void {
    const video = this.#video;
    const now = performance.now();
    const elapsedSeconds = (now - this.#lastUpdateMs) / 1000;
    this.#lastUpdateMs = now;
    // Under a still picture, only the audio advances.
    const current = this.#captureTimes.find(({ endSeconds }) => endSeconds > video.currentTime);
    const isPresentingFrames = (current?.hasVideo ?? this.#hasVideo) && !document.hidden;
    if (this.#hasPlayed && !isPresentingFrames && !video.seeking)
      this.#reportDisplayed(video.currentTime);
    if (now < (this.#backlogDeadlineMs ?? 0) && !this.isBufferFull) return;
    if (this.#buffer?.isStarted === false) this.#startBuffer(this.#buffer);
    if (video.buffered.length === 0 || this.#isPaused) return;

    if (!this.isFollowingEdge) video.playbackRate = 1;
    else if (!video.seeking) this.#followEdge(elapsedSeconds);
    this.#skipHole();
    if (video.paused && !video.ended) void this.#startPlaying();
  }

  #startBuffer(buffer: MediaBuffer): void {
    const firstSeconds = this.#captureTimes[0]?.startSeconds ?? 0;
    const endSeconds = this.#captureTimes.at(-1)?.endSeconds ?? 0;
    const edgeSeconds = endSeconds - this.#latency.targetSeconds;
    const isSkipping = this.isFollowingEdge && edgeSeconds > firstSeconds;
    this.#seekStartMs = performance.now();
    this.#latency.handleSeek();
    buffer.startAt(isSkipping ? edgeSeconds + START_LEAD_SECONDS : firstSeconds);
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
      if (this.#hasPlayed) this.#listener.handleSkip(excessSeconds);
      this.#seekTo(currentTime + excessSeconds);
    } else {
      this.#video.playbackRate = this.#latency.updateRate(bufferedSeconds, elapsedSeconds);
    }
  }

  /** Browsers wait forever at a hole between buffered ranges. */
  #skipHole(): void {
    const { buffered, currentTime, readyState } = this.#video;
    if (readyState >= HTMLMediaElement.HAVE_FUTURE_DATA) return;
    for (let index = 0; index < buffered.length; index++) {
      if (buffered.start(index) > currentTime) return this.#seekTo(buffered.start(index) + 0.001);
      if (buffered.end(index) > currentTime + RANGE_END_MARGIN_SECONDS) return;
    }
  }

  #seekTo(seconds: number): void {
    this.#seekStartMs = performance.now();
    this.#latency.handleSeek();
    this.#video.currentTime = seconds;
  }

  /** `currentTime` follows the audio, and advances even while the picture is frozen. */
  #observeFrames(): void {
    this.#frameCallback = this.#video.requestVideoFrameCallback((_now, { mediaTime }) => {
      this.#observeFrames();
      this.#reportDisplayed(mediaTime);
    });
  }

  #reportDisplayed(mediaSeconds: number): void {
    const times = this.#captureTimes;
    while (times[1] && times[1].startSeconds <= mediaSeconds) times.shift();
    // Only the capture time of a fragment's oldest frame is signed, so the lag is an upper bound.
    if (times[0]) this.#listener.handleDisplayed(times[0].captureTimeMs);
  }
}
