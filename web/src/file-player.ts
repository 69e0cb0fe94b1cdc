import type { VerifiedMovie } from "./file-verifier";
import type { Player, PlayerStatus } from "./status";
import { describeGap, describeUncheckedClaims } from "./texts";

/** Plays a recording or an exported clip, once all of it has verified. */
export class FilePlayer implements Player {
  readonly #video: HTMLVideoElement;
  readonly #file: VerifiedMovie;
  readonly #handleNotice: (text: string) => void;
  readonly #details: Pick<PlayerStatus, "channel" | "title" | "gapCount" | "disclaimer">;
  /** The playback time up to which gaps have been reported, or passed by a seek. */
  #reportedSeconds = 0;

  constructor(video: HTMLVideoElement, file: VerifiedMovie, handleNotice: (text: string) => void) {
    this.#video = video;
    this.#file = file;
    this.#handleNotice = handleNotice;
    this.#details = {
      channel: file.channel,
      title: `Recorded ${new Date(file.firstSequence * 1000).toLocaleString()}`,
      gapCount: file.gaps.length,
      disclaimer: describeUncheckedClaims(file.isClip),
    };
    if (file.mediaError) return;
    video.src = URL.createObjectURL(file.movie);
    video.playbackRate = 1;
    this.setPaused(false);
  }

  updateStatus(): PlayerStatus {
    const { currentTime, duration, error, paused, readyState, videoWidth } = this.#video;
    const { gaps, mediaError } = this.#file;
    if (mediaError)
      return { ...this.#details, state: "error", reason: "unplayable_file", warning: mediaError };
    for (const [seconds, gap] of gaps)
      if (seconds > this.#reportedSeconds && seconds <= currentTime)
        this.#handleNotice(describeGap(gap.seconds, gap.reason));
    this.#reportedSeconds = currentTime;
    if (error)
      return {
        ...this.#details,
        state: "error",
        reason: "unsupported_codec",
        warning: error.message,
      };
    return {
      ...this.#details,
      state: "file",
      isPaused: paused,
      hasMedia: readyState > 0,
      isAudioOnly: readyState > 0 && videoWidth === 0,
      timeline: duration ? { first: 0, current: currentTime, last: duration } : undefined,
    };
  }

  setPaused(isPaused: boolean): void {
    // If autoplay is blocked, the element stays paused.
    if (isPaused) this.#video.pause();
    else this.#video.play().catch(() => undefined);
  }

  seekTo(seconds = this.#video.duration || 0): void {
    this.#video.currentTime = this.#reportedSeconds = seconds;
  }

  replay(): void {
    this.seekTo(0);
    this.setPaused(false);
  }

  close(): void {
    URL.revokeObjectURL(this.#video.src);
    this.#video.removeAttribute("src");
    this.#video.load();
  }
}
