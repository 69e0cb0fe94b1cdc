import { Playback } from "./playback";
import { Session, type SessionEvent, type SessionTarget } from "./session";

/** Relays keep segments for two hours. */
const RETENTION_SECONDS = 7200;

export type PlayerState =
  | "starting"
  | "live"
  | "rewind"
  | "stalled"
  | "ended"
  | "revoked"
  | "compromised"
  | "paused"
  | "error";

/** Everything that the user interface shows. */
export interface PlayerStatus {
  state: PlayerState;
  /** The streamer's identity, a `did:key`. */
  channel?: string;
  /** Upper bound on the age of the displayed frame. */
  delayMs?: number;
  /** Why nothing plays, if the cause is known. */
  warning?: string;
  hasMedia?: boolean;
  isAudioOnly?: boolean;
  /** The user has left the live edge. */
  isRewound?: boolean;
  /** Gaps in the stream and jumps to the live edge. */
  gapCount?: number;
  /** Messages from relays that failed verification. */
  rejectedCount?: number;
  targetBufferSeconds?: number;
  /** The sequences that can be rewound to, and the one on display. */
  timeline?: { first: number; current: number; last: number };
  /** The conflict proof of a compromised channel. */
  proof?: Blob;
}

export interface PlayerListener {
  handleNotice(text: string): void;
  handleRaid(): void;
}

/** Plays one share link in a video element: joins the verifying session to playback. */
export class Player {
  readonly #video: HTMLVideoElement;
  readonly #listener: PlayerListener;
  readonly #session: Session;
  readonly #playback: Playback;
  #channelStatus: Pick<
    PlayerStatus,
    "warning" | "gapCount" | "rejectedCount" | "proof" | "timeline"
  > = {};
  #isBackPressured = false;
  #viewerState = "";

  constructor(video: HTMLVideoElement, target: SessionTarget, listener: PlayerListener) {
    this.#video = video;
    this.#listener = listener;
    this.#session = new Session(target, (event) => this.#handleEvent(event));
    this.#playback = new Playback(video, {
      handleDisplayed: (captureTimeMs) => this.#handleDisplayed(captureTimeMs),
      handleSkip: (seconds) => this.#reportGap(Math.round(seconds), "late"),
    });
  }

  /** The share link of the current channel, which changes on a raid. */
  get link(): string {
    return this.#session.status.link;
  }

  /** Runs timers and steers playback. Call it several times per fragment. */
  updateStatus(): PlayerStatus {
    const playback = this.#playback;
    this.#session.updateViewer((viewer) => {
      if (this.#isBackPressured === playback.isBufferFull) return;
      this.#isBackPressured = playback.isBufferFull;
      viewer.setPaused(this.#isBackPressured);
    });
    playback.updatePosition();
    const { state, channel, lagMs } = this.#session.status;
    if (state === "ended" && this.#viewerState !== state) playback.endStream();
    this.#viewerState = state;
    return {
      ...this.#channelStatus,
      state: this.#deriveState(state as PlayerState),
      channel,
      delayMs: lagMs,
      hasMedia: playback.hasMedia,
      isAudioOnly: playback.isAudioOnly,
      isRewound: !playback.isFollowingEdge,
      targetBufferSeconds: playback.targetBufferSeconds,
    };
  }

  togglePause(): void {
    this.#playback.setPaused(!this.#playback.isPaused);
  }

  /** Plays from the first keyframe at or after `sequence`, or from the live edge. */
  seekTo(sequence?: number): void {
    const { timeline } = this.#channelStatus;
    if (timeline) timeline.current = sequence ?? timeline.last;
    this.#watchChannel(this.#session.status.channel, sequence);
    this.#playback.setPaused(false);
  }

  close(): void {
    this.#playback.close();
    this.#session.close();
  }

  #watchChannel(channel: string, sequence?: number): void {
    this.#playback.discardMedia();
    this.#playback.isFollowingEdge = sequence === undefined;
    this.#viewerState = "";
    this.#session.updateViewer((viewer) => viewer.watchChannel(channel, sequence));
  }

  /** Refines the viewer's state with what the user chose. It never upgrades a state to live. */
  #deriveState(state: PlayerState): PlayerState {
    if (state === "revoked" || state === "compromised") return state;
    if (this.#playback.isPaused) return "paused";
    const isAdvancing =
      !this.#video.ended && this.#video.readyState >= HTMLMediaElement.HAVE_FUTURE_DATA;
    return !this.#playback.isFollowingEdge && isAdvancing ? "rewind" : state;
  }

  #handleEvent(event: SessionEvent): void {
    const status = this.#channelStatus;
    switch (event.kind) {
      case "fragment": {
        const first = event.fragment.firstSequence;
        status.timeline ??= { first, current: first, last: first };
        const isSupported = this.#playback.pushFragment(event.fragment);
        status.warning = isSupported
          ? undefined
          : `this browser cannot decode ${event.fragment.mimeType}`;
        return;
      }
      case "gap":
        return this.#reportGap(event.seconds, event.reason);
      case "flush":
        return this.#playback.discardMedia();
      case "conflict":
        status.proof = new Blob([event.proof], { type: "application/octet-stream" });
        return;
      case "rejected":
        status.rejectedCount = (status.rejectedCount ?? 0) + 1;
        return;
      case "raid":
        return this.#followRaid(event.channel);
      case "warning":
        status.warning = event.message;
        return;
    }
  }

  #followRaid(channel: string): void {
    // A viewer who is watching an earlier position has not reached the raid.
    if (!this.#playback.isFollowingEdge) return;
    this.#channelStatus = {};
    this.#watchChannel(channel);
    this.#listener.handleNotice("Raid: you are now watching a different streamer");
    this.#listener.handleRaid();
  }

  #handleDisplayed(captureTimeMs: number): void {
    this.#session.updateViewer((viewer) => viewer.handleDisplayed(captureTimeMs));
    const { timeline } = this.#channelStatus;
    if (!timeline) return;
    // Sequences are Unix seconds on the publisher's clock.
    const lagMs = this.#viewerState === "ended" ? 0 : (this.#session.status.lagMs ?? 0);
    timeline.current = Math.floor(captureTimeMs / 1000);
    timeline.last = Math.max(timeline.last, Math.floor((captureTimeMs + lagMs) / 1000));
    timeline.first = Math.max(timeline.first, timeline.last - RETENTION_SECONDS);
    if (this.#playback.isFollowingEdge) timeline.current = timeline.last;
  }

  #reportGap(seconds: number, reason: string): void {
    this.#channelStatus.gapCount = (this.#channelStatus.gapCount ?? 0) + 1;
    const descriptions: Record<string, string> = {
      late: "skipped to return to live",
      restart: "between two broadcasts",
      revoked: "signed by a revoked key",
    };
    this.#listener.handleNotice(`Gap: ${seconds} s ${descriptions[reason] ?? "missing"}`);
  }
}
