import { loadPreference, savePreference } from "./preferences";

/** The user's volume and mute setting, which is remembered. Muting by the autoplay policy is not. */
export class Sound {
  readonly #video: HTMLVideoElement;
  #isBlocked = false;

  constructor(video: HTMLVideoElement) {
    this.#video = video;
    const { volume = 1, muted = false } = (loadPreference("sound") ??
      {}) as Partial<HTMLVideoElement>;
    Object.assign(video, { volume: volume >= 0 && volume <= 1 ? volume : 1, muted });
  }

  /** Only the autoplay policy keeps the sound off. */
  get isBlocked(): boolean {
    return (this.#isBlocked &&= this.#video.muted);
  }

  block(): void {
    this.#isBlocked = this.#video.muted = true;
  }

  /** The volume that is heard: 0 while muted. */
  get level(): number {
    return this.#video.muted ? 0 : this.#video.volume;
  }

  /** A level of 0 mutes, and keeps the previous volume for unmuting. */
  setLevel(level: number): void {
    if (level > 0) this.#video.volume = Math.min(level, 1);
    this.setMuted(level <= 0);
  }

  setMuted(muted: boolean): void {
    this.#video.muted = muted;
    savePreference("sound", { volume: this.#video.volume, muted });
  }
}
