// What a player shows, and the controls that every source of video has.

export type PlayerState =
  | "idle"
  | "starting"
  | "live"
  | "rewind"
  | "file"
  | "paused"
  | "stalled"
  | "ended"
  | "revoked"
  | "compromised"
  | "error";

/** Why no video plays. The first group is named as in the event files of `gust watch`. */
export type Reason =
  | "not_live_yet"
  | "streamer_offline"
  | "encoder_stopped"
  | "retired"
  | "not_admitted"
  | "relays_busy"
  | "unconfirmed"
  | "unreachable"
  | "holders_unreachable"
  | "slow_connection"
  | "delayed"
  | "awaiting_keyframe"
  | "wrong_clock"
  | "not_video"
  | "unsupported_codec"
  | "invalid_link"
  | "invalid_file"
  | "unplayable_file"
  | "download_failed"
  | "download_blocked"
  | "load_failed";

/** Times in seconds: Unix time for a channel, and from its start for a file. */
export interface Timeline {
  first: number;
  current: number;
  last: number;
}

/** A show whose video the relays retain, in Unix seconds. */
export interface Show {
  first: number;
  last: number;
  title?: string;
}

export interface Progress {
  phase: "download" | "verification";
  byteCount: number;
  /** 0 if the server states none. */
  totalByteCount: number;
}

/** Everything that the user interface shows. */
export interface PlayerStatus {
  state: PlayerState;
  reason?: Reason;
  /** The technical cause behind `reason`, or of an error. */
  warning?: string;
  /** The streamer's identity, a `did:key`. */
  channel?: string;
  /** What the streamer claims to be called, and to show. Only `channel` identifies them. */
  name?: string;
  title?: string;
  /** What the verification of a file does not cover. */
  disclaimer?: string;
  /** The file is an exported clip, of which only the video is verified. */
  isClip?: boolean;
  /** What has been done of a file that must be read whole before it plays. */
  progress?: Progress;
  /** Upper bound on the age of the displayed frame. */
  delayMs?: number;
  /** A frame or sound has been presented since the last seek. */
  hasMedia?: boolean;
  isAudioOnly?: boolean;
  isPaused?: boolean;
  /** The lines of the closed captions, which may be none. Undefined if the stream has had no captions. */
  caption?: string;
  /** The user has left the live edge of a broadcast that has not ended. */
  isRewound?: boolean;
  /** Gaps in the stream and jumps to the live edge. */
  gapCount?: number;
  /** Messages from relays that failed verification. */
  rejectedCount?: number;
  /** The delay that the player adds against jitter. */
  targetBufferSeconds?: number;
  /** For a channel, that of the show on display. */
  timeline?: Timeline;
  /** The channel's shows, oldest first. `seekTo` also takes their times. */
  shows?: Show[];
  /** `shows` has the earlier shows too, and not only the newest. */
  hasShowRecords?: boolean;
  /** A replay has found no video in `shows`. */
  hasNoReplay?: boolean;
  /** The names of the stream's qualities, highest first, if it has several. */
  renditions?: string[];
  /** The one that is playing. */
  rendition?: string;
  /** A name, or `auto`. */
  selectedRendition?: string;
  /** The channel of a raid that the user has neither followed nor declined. */
  raidChannel?: string;
  /** The conflict proof of a compromised channel. */
  proof?: Blob;
}

export interface Player {
  /** Runs timers and steers playback. Call it several times per fragment. */
  updateStatus(): PlayerStatus;
  setPaused(isPaused: boolean): void;
  /** Moves to `seconds` on the timeline, or to its end. */
  seekTo(seconds?: number): void;
  /** Plays the last show that has video, or the file, from its start. */
  replay(): void;
  close(): void;
}

/** An error with the reason that the user is shown. */
export class PlayerError extends Error {
  constructor(
    readonly reason: Reason,
    cause: unknown,
  ) {
    super(cause instanceof Error ? cause.message : String(cause));
  }
}
