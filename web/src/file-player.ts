import { verifyFile } from "./session";
import { type Player, PlayerError, type PlayerStatus } from "./status";

/** The verifier holds a recording and its MP4 form in a 32-bit address space. */
const MAX_FILE_SIZE = 512 << 20;

/** Plays a recording or an exported clip, once all of it has verified. */
export class FilePlayer implements Player {
  readonly #video: HTMLVideoElement;
  readonly #details: Pick<PlayerStatus, "channel" | "title" | "gapCount">;

  static async readFile(file: Blob): Promise<Uint8Array> {
    if (file.size > MAX_FILE_SIZE)
      throw new PlayerError("invalid_file", "it exceeds 512 MiB; check it with `gust verify`");
    return new Uint8Array(await file.arrayBuffer());
  }

  /** `loadVerifier` must have resolved. */
  constructor(video: HTMLVideoElement, content: Uint8Array) {
    const { channel, firstSequence, omissionCount, movie } = verifyFile(content);
    const title = `Recorded ${new Date(firstSequence * 1000).toLocaleString()}. Later revocations are not checked`;
    this.#details = { channel, title, gapCount: omissionCount };
    this.#video = video;
    video.src = URL.createObjectURL(new Blob([movie], { type: "video/mp4" }));
    video.playbackRate = 1;
    this.setPaused(false);
  }

  updateStatus(): PlayerStatus {
    const { currentTime, duration, error, paused, readyState, videoWidth } = this.#video;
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
    this.#video.currentTime = seconds;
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
