import type { Fragment, Media } from "../session";

/** Played media kept in the buffer, in seconds. Rewinding refetches from relays instead. */
const BACK_BUFFER_SECONDS = 10;

/**
 * Element time minus fragment time. Chromium paints any media that is buffered near time zero
 * before it applies a pending seek, which would flash the oldest frame of a backlog.
 */
export const TIME_OFFSET_SECONDS = 2;

/** A keyframe may be presented this long before its fragment starts. */
const KEYFRAME_MARGIN_SECONDS = 0.25;

/** Over 30 years of one broadcast. */
const MAX_SEEKABLE_SECONDS = 1e9;

const Source = window.ManagedMediaSource ?? window.MediaSource;

/** A SourceBuffer accepts a new codec or resolution, but keeps its first set of tracks and rotation. */
function describeLayout({ mimeType, orientation }: Fragment): string {
  return `${mimeType.split("/")[0]} ${mimeType.includes(",")} ${orientation.join()}`;
}

/** One MediaSource with one SourceBuffer, and the queue of data to append to it. */
export class MediaBuffer {
  readonly #video: HTMLVideoElement;
  readonly #source: MediaSource;
  readonly #handleError: () => void;
  readonly #listeners = new AbortController();
  readonly #queue: (Uint8Array<ArrayBuffer> | { mimeType: string } | "end")[] = [];
  readonly #keyframeTimes: number[] = [];
  readonly #mimeType: string;
  readonly #layout: string;
  #sourceBuffer: SourceBuffer | undefined;
  #hasInit = false;
  #isStarted = false;
  #hasEnded = false;

  static isSupported(mimeType: string): boolean {
    return Source?.isTypeSupported(mimeType) ?? false;
  }

  /** Attaches to `video`, for media like `first`, whose type must be supported. */
  constructor(video: HTMLVideoElement, first: Fragment, handleError: () => void) {
    this.#video = video;
    this.#mimeType = first.mimeType;
    this.#layout = describeLayout(first);
    this.#handleError = handleError;
    this.#source = new Source();
    const options = { once: true, signal: this.#listeners.signal };
    this.#source.addEventListener("sourceopen", () => this.#openSourceBuffer(), options);
    // ManagedMediaSource opens only with remote playback disabled.
    video.disableRemotePlayback = true;
    video.src = URL.createObjectURL(this.#source);
  }

  isCompatible(fragment: Fragment): boolean {
    return describeLayout(fragment) === this.#layout;
  }

  get isStarted(): boolean {
    return this.#isStarted;
  }

  /** Starts appending the queue. Seeking first keeps frames before `seconds` off the screen. */
  startAt(seconds: number): void {
    this.#isStarted = true;
    this.#video.currentTime = seconds;
    this.#processQueue();
  }

  appendFragment(fragment: Fragment, { init, data }: Extract<Media, { kind: "boxes" }>): void {
    if (init) {
      if (fragment.hasNewInit && this.#hasInit) this.#queue.push({ mimeType: fragment.mimeType });
      if (fragment.hasNewInit || !this.#hasInit) this.#queue.push(init);
      this.#hasInit = true;
      this.#keyframeTimes.push(fragment.startSeconds + TIME_OFFSET_SECONDS);
    }
    this.#queue.push(data);
    this.#hasEnded = false;
    this.#processQueue();
  }

  /** Lets the decoder output its last frames. A later fragment reopens the stream. */
  endStream(): void {
    if (this.#hasEnded) return;
    this.#hasEnded = true;
    this.#queue.push("end");
    this.#processQueue();
  }

  /** Blanks the picture at once. `SourceBuffer.remove` would still show the decoded frames. */
  detach(): void {
    this.#listeners.abort();
    URL.revokeObjectURL(this.#video.src);
    this.#video.removeAttribute("src");
    this.#video.load();
  }

  #openSourceBuffer(): void {
    this.#sourceBuffer = this.#source.addSourceBuffer(this.#mimeType);
    // By default a seek is clamped to the media appended so far, which is mid-backlog at a join.
    this.#source.setLiveSeekableRange(0, MAX_SEEKABLE_SECONDS);
    this.#sourceBuffer.timestampOffset = TIME_OFFSET_SECONDS;
    const options = { signal: this.#listeners.signal };
    this.#sourceBuffer.addEventListener("updateend", () => this.#processQueue(), options);
    this.#video.addEventListener(
      "error",
      () => this.#reportError(this.#video.error?.message),
      options,
    );
    this.#processQueue();
  }

  #processQueue(): void {
    const buffer = this.#sourceBuffer;
    if (!this.#isStarted || !buffer || buffer.updating) return;
    try {
      if (this.#evictPlayedMedia(buffer)) return;
      while (!buffer.updating && this.#queue.length > 0) {
        const item = this.#queue.shift()!;
        if (item instanceof Uint8Array) buffer.appendBuffer(item);
        else if (item !== "end") buffer.changeType(item.mimeType);
        else if (this.#source.readyState === "open") this.#source.endOfStream();
      }
    } catch (error) {
      this.#reportError(error);
    }
  }

  #reportError(cause: unknown): void {
    console.warn("gust-player: cannot play media:", cause);
    this.#handleError();
  }

  /** Removal extends to the next keyframe, so it must end at one that has been played. */
  #evictPlayedMedia(buffer: SourceBuffer): boolean {
    // The first keyframe has nothing before it, and may not have been appended yet.
    const [, time] = this.#keyframeTimes;
    if (time === undefined || time > this.#video.currentTime - BACK_BUFFER_SECONDS) return false;
    if (buffer.buffered.length === 0) return false;
    this.#keyframeTimes.shift();
    buffer.remove(0, time - KEYFRAME_MARGIN_SECONDS);
    return buffer.updating;
  }
}
