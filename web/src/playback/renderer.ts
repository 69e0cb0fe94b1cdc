import type { PathEstimate } from "../decoding/messages";
import type { Fragment } from "../session";
import type { FragmentLog } from "./fragment-log";

/** Bounds read-ahead while paused or rewound. At 50 Mbit/s it still fits a browser's quota. */
export const MAX_BUFFER_SECONDS = 12;
/** A picture that has not advanced for this long is frozen. */
export const FREEZE_TIMEOUT_MS = 1500;

/** The elements that show the picture. The video element also holds the volume. */
export interface Surface {
  video: HTMLVideoElement;
  canvas: HTMLCanvasElement;
  /** The autoplay policy allows no sound. */
  blockSound(): void;
}

/** The playback that a renderer works for. */
export interface RendererHost {
  readonly log: FragmentLog;
  /** The user paused, or the browser blocked autoplay. */
  readonly isPaused: boolean;
  /** False during a rewind, when nothing may be skipped. */
  readonly isFollowingEdge: boolean;
  readonly path: PathEstimate;
  setPaused(isPaused: boolean): void;
  /** Discards the media, and reports a gap with `reason` if playback resumes at a later time. */
  interruptMedia(reason: string): void;
}

/** Decodes and presents fragments. It adds each to the host's log, and reports there what it displays. */
export interface Renderer {
  readonly hasPlayed: boolean;
  /** There is a frame, even if it has not played. */
  readonly hasMedia: boolean;
  readonly isAdvancing: boolean;
  readonly isAudioOnly: boolean;
  readonly hasUnplayedMedia: boolean;
  /** The media ahead of the playhead that only its advance can release. */
  readonly readAheadSeconds: number;
  readonly targetBufferSeconds: number;
  /** The newest fragment, if it has not been added to the log. */
  readonly deferredFragment?: Fragment;
  pushFragment(fragment: Fragment): void;
  /** Reports that no fragment follows for now. Repeated calls have no effect. */
  endStream(): void;
  /** Presents no further frame or sound of anything pushed so far. */
  discardMedia(): void;
  /** Follows the host's `isPaused`, which `wasPaused` before. */
  applyPause(wasPaused: boolean): void;
  /** Reports what has been skipped. Call it several times a second, also in a seek. */
  reportSkips(): void;
  /** Steers the playhead. Call it several times a second. */
  updatePosition(): void;
  close(): void;
}
