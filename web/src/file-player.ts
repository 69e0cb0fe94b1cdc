import type { VerifiedMovie } from "./file-verifier";
import type { Player, PlayerStatus } from "./status";
import { describeGap, describeUncheckedClaims } from "./texts";

/** Plays a recording or an exported clip, once all of it has verified. */
export class FilePlayer implements Player {
  readonly #video: HTMLVideoElement;
  readonly #file: VerifiedMovie;
  readonly #handleNotice: (text: string) => void;
  readonly #details: Partial<PlayerStatus>;
  /** The playback time up to which gaps have been reported, or passed by a seek. */
  #reportedSeconds = 0;
  /** A browser plays only one audio format of a file, so each section is a source of its own. */
  #sectionIndex = -1;

  constructor(video: HTMLVideoElement, file: VerifiedMovie, handleNotice: (text: string) => void) {
    this.#video = video;
    this.#file = file;
    this.#handleNotice = handleNotice;
    this.#details = {
      channel: file.channel,
      title: `Recorded ${new Date(file.firstSequence * 1000).toLocaleString()}`,
      isClip: file.isClip,
      gapCount: file.gaps.length,
      disclaimer: describeUncheckedClaims(file.isClip, file.isWholeShow),
    };
    if (file.mediaError) return;
    video.onended = () => {
      const next = file.sections[this.#sectionIndex + 1];
      if (next) this.#loadTime(next.startSeconds, false);
    };
    this.#loadTime(0, false);
    video.playbackRate = 1;
  }

  updateStatus(): PlayerStatus {
    const { duration, error, paused, readyState, videoWidth } = this.#video;
    const { captions, gaps, mediaError, sections } = this.#file;
    if (mediaError)
      return { ...this.#details, state: "error", reason: "unplayable_file", warning: mediaError };
    const { baseSeconds } = sections[this.#sectionIndex]!;
    const currentTime = baseSeconds + this.#video.currentTime;
    const isLastLoaded = duration && this.#sectionIndex === sections.length - 1;
    const last = isLastLoaded ? baseSeconds + duration : sections.at(-1)!.endSeconds;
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
      caption: captions.findLast(([seconds]) => seconds <= currentTime)?.[1] ?? (captions[0] && ""),
      hasMedia: readyState > 0,
      isAudioOnly: readyState > 0 && videoWidth === 0,
      timeline: { first: 0, current: currentTime, last },
    };
  }

  setPaused(isPaused: boolean): void {
    // The element would restart only its own section.
    const isOver = this.#video.ended && this.#sectionIndex === this.#file.sections.length - 1;
    if (isOver && !isPaused && this.#sectionIndex > 0) return this.replay();
    // If autoplay is blocked, the element stays paused.
    if (isPaused) this.#video.pause();
    else this.#video.play().catch(() => undefined);
  }

  seekTo(seconds = this.updateStatus().timeline?.last ?? 0): void {
    this.#reportedSeconds = seconds;
    this.#loadTime(Math.max(seconds, 0), this.#video.paused);
  }

  replay(): void {
    this.seekTo(0);
    this.setPaused(false);
  }

  close(): void {
    this.#video.onended = null;
    URL.revokeObjectURL(this.#video.src);
    this.#video.removeAttribute("src");
    this.#video.load();
  }

  /** Moves to `seconds`. A new source stops the element, so `isPaused` is applied to it. */
  #loadTime(seconds: number, isPaused: boolean): void {
    const { movie, sections } = this.#file;
    const index = sections.filter(({ startSeconds }) => startSeconds <= seconds).length - 1;
    const section = sections[index];
    if (!section) return;
    if (index !== this.#sectionIndex) {
      this.#sectionIndex = index;
      URL.revokeObjectURL(this.#video.src);
      this.#video.src = URL.createObjectURL(new Blob([movie, section.moov], { type: movie.type }));
      this.setPaused(isPaused);
    }
    this.#video.currentTime = seconds - section.baseSeconds;
  }
}
