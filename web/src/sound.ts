const STORAGE_KEY = "gust.1/sound";

/** The user's volume and mute setting, which is remembered. Muting by the autoplay policy is not. */
export class Sound {
  readonly #video: HTMLVideoElement;

  constructor(video: HTMLVideoElement) {
    this.#video = video;
    try {
      const saved = JSON.parse(localStorage.getItem(STORAGE_KEY)!) as HTMLVideoElement;
      Object.assign(video, { volume: saved.volume, muted: saved.muted });
    } catch {
      // Nothing is saved, or storage is blocked.
    }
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
    try {
      localStorage.setItem(STORAGE_KEY, JSON.stringify({ volume: this.#video.volume, muted }));
    } catch {
      // The setting lasts as long as the page.
    }
  }
}
