import { MediaBuffer } from "./playback/media-buffer";
import { Playback } from "./playback/playback";
import { MAX_BUFFER_SECONDS, type Surface } from "./playback/renderer";
import type { RecordingDownload } from "./recording-download";
import { type Player, PlayerError, type PlayerStatus } from "./status";
import { describeGap, STREAMED_RECORDING_DISCLAIMER } from "./texts";

/** One vouch covers this many segments, and may precede them all. */
const MAX_VOUCH_LENGTH = 64;
const BUFFER_POLL_INTERVAL_MS = 100;

/** Plays a recording of any size from a web server, and verifies each part as it arrives. */
export class RecordingPlayer implements Player {
  readonly #video: HTMLVideoElement;
  readonly #download: RecordingDownload;
  readonly #playback: Playback;
  /** Cancels the download from the current position. */
  #controller = new AbortController();
  #phase: "seeking" | "reading" | "read" = "seeking";
  /** Shown once the video before it has played. */
  #failure: unknown;
  #currentSeconds = 0;

  constructor(surface: Surface, download: RecordingDownload, handleNotice: (text: string) => void) {
    [this.#video, this.#download] = [surface.video, download];
    this.#playback = new Playback(
      surface,
      {
        handleDisplayed: (captureTimeMs, sequence) => {
          const seconds = Math.min(Math.max(captureTimeMs / 1000, sequence), sequence + 1);
          this.#currentSeconds = seconds - download.firstSequence;
        },
        handleGap: ({ seconds, reason }) => handleNotice(describeGap(seconds, reason)),
      },
      () => undefined,
    );
    this.#playback.isFollowingEdge = false;
    this.seekTo(0);
  }

  get #durationSeconds(): number {
    return this.#download.lastSequence + 1 - this.#download.firstSequence;
  }

  updateStatus(): PlayerStatus {
    const { renderer } = this.#playback;
    if (this.#failure && !(renderer.hasMedia && renderer.hasUnplayedMedia) && !this.#isStarting)
      throw this.#failure as Error;
    renderer.reportSkips();
    if (this.#phase === "read") renderer.endStream();
    if (this.#phase !== "seeking") renderer.updatePosition();
    const { channel, firstSequence } = this.#download;
    const isOver = this.#phase === "read" && this.#video.ended && !renderer.deferredFragment;
    const last = this.#durationSeconds;
    const { failure } = this.#download;
    const isDownloading = this.#phase !== "read" && !this.#playback.isPaused;
    const isDrained = renderer.hasMedia
      ? renderer.hasPlayed && !renderer.isAdvancing && !renderer.hasUnplayedMedia
      : failure !== undefined && !this.#isStarting;
    const isStalled = isDownloading && isDrained;
    const cause = isStalled && failure instanceof PlayerError ? failure : undefined;
    return {
      state: isStalled ? "stalled" : renderer.hasMedia ? "file" : "starting",
      reason: cause?.reason,
      warning: cause?.message,
      channel,
      title: `Recorded ${new Date(firstSequence * 1000).toLocaleString()}`,
      disclaimer: STREAMED_RECORDING_DISCLAIMER,
      isPaused: this.#playback.isPaused || isOver,
      hasMedia: renderer.hasMedia,
      isAudioOnly: renderer.isAudioOnly,
      caption: this.#playback.log.entries[0]?.caption,
      timeline: { first: 0, current: isOver ? last : this.#currentSeconds, last },
    };
  }

  setPaused(isPaused: boolean): void {
    if (!isPaused && this.#phase === "read" && this.#video.ended) this.seekTo(0);
    this.#playback.setPaused(isPaused);
  }

  seekTo(seconds = Infinity): void {
    this.#controller.abort();
    const { signal } = (this.#controller = new AbortController());
    this.#currentSeconds = Math.floor(Math.min(Math.max(seconds, 0), this.#durationSeconds - 1));
    [this.#phase, this.#failure] = ["seeking", undefined];
    const sequence = this.#download.firstSequence + this.#currentSeconds;
    void this.#pushFragments(sequence, 0, signal)
      .catch((error: unknown) => {
        const mayLackVouch = error instanceof PlayerError && error.message.includes("vouched");
        if (signal.aborted || !mayLackVouch || this.#phase !== "seeking") throw error;
        return this.#pushFragments(sequence, MAX_VOUCH_LENGTH, signal);
      })
      .catch((error: unknown) => signal.aborted || (this.#failure = error))
      .then(() => signal.aborted || (this.#phase = "read"));
  }

  replay(): void {
    this.seekTo(0);
    this.#playback.setPaused(false);
  }

  close(): void {
    this.#controller.abort();
    this.#playback.close();
  }

  /** Verified media is in the buffer, and has yet to be shown. */
  get #isStarting(): boolean {
    const { log, renderer } = this.#playback;
    return !renderer.hasMedia && log.entries.some(({ isPreroll }) => !isPreroll);
  }

  async #pushFragments(sequence: number, leadCount: number, signal: AbortSignal): Promise<void> {
    const playback = this.#playback;
    playback.resetPosition();
    let fragmentCount = 0;
    for await (const fragment of this.#download.readFragments(sequence, leadCount, signal)) {
      while (playback.renderer.readAheadSeconds > MAX_BUFFER_SECONDS && !signal.aborted)
        await new Promise((resolve) => setTimeout(resolve, BUFFER_POLL_INTERVAL_MS));
      if (signal.aborted) return;
      if (!MediaBuffer.isSupported(fragment.mimeType))
        throw new PlayerError("unsupported_codec", fragment.mimeType);
      // Only the last keyframe before the target is needed.
      if (fragment.isPreroll && fragment.isKeyframe) playback.resetPosition();
      playback.pushFragment(fragment);
      fragmentCount += 1;
      if (!fragment.isPreroll) this.#phase = "reading";
    }
    if (fragmentCount > 0) return;
    // A show often ends after its encoder has stopped.
    const { firstSequence } = this.#download;
    if (sequence - leadCount <= firstSequence)
      throw new PlayerError("unplayable_file", "it has no video");
    return this.#pushFragments(sequence, 4 * leadCount + 16, signal);
  }
}
