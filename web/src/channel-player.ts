import { MediaBuffer } from "./media-buffer";
import { Playback } from "./playback";
import {
  type Fragment,
  Session,
  type SessionEvent,
  type SessionStatus,
  type SessionTarget,
} from "./session";
import type { Player, PlayerState, PlayerStatus, Reason, Timeline } from "./status";
import { describeGap } from "./texts";

/** A position this close to the end of a live timeline means live. */
const LIVE_MARGIN_SECONDS = 3;
/** After a longer pause at the live edge, rejoining is faster than decoding what was missed. */
const MAX_RESUMABLE_PAUSE_MS = 2000;
/** A seek shows as starting for at most this long, as a join does. */
const SEEK_TIMEOUT_MS = 5000;

export interface ChannelListener {
  handleNotice(text: string): void;
  handleRaid(): void;
}

/** What the user asked for. */
interface Intent {
  /** The time that was sought, or undefined at the live edge. */
  target?: number;
  startMs: number;
}

/** Plays one share link in a video element: joins the verifying session to playback. */
export class ChannelPlayer implements Player {
  readonly #listener: ChannelListener;
  readonly #session: Session;
  readonly #playback: Playback;
  #intent: Intent = { startMs: performance.now() };
  /** What is known about the channel, apart from the session's own state. */
  #notes: Pick<PlayerStatus, "gapCount" | "rejectedCount" | "proof" | "raidChannel"> = {};
  #unsupportedType: string | undefined;
  #displayedSeconds: number | undefined;
  #pauseStartMs: number | undefined;
  #selectedRendition = "auto";
  /** The qualities whose video this browser cannot decode. */
  #undecodableRenditions: string[] = [];
  #isBackPressured = false;
  #hasEnded = false;

  constructor(video: HTMLVideoElement, target: SessionTarget, listener: ChannelListener) {
    this.#listener = listener;
    this.#session = new Session(target, (event) => this.#handleEvent(event));
    this.#playback = new Playback(video, {
      handleDisplayed: (captureTimeMs) => {
        this.#displayedSeconds = captureTimeMs / 1000;
        this.#session.updateViewer((viewer) => viewer.handleDisplayed(captureTimeMs));
      },
      handleGap: ({ seconds, reason }) => this.#reportGap(seconds, reason),
    });
  }

  /** The share link of the current channel, which changes on a raid. */
  get link(): string {
    return this.#session.link;
  }

  updateStatus(): PlayerStatus {
    const playback = this.#playback;
    this.#trackPause();
    this.#session.updateViewer((viewer) => {
      if (this.#isBackPressured === playback.isBufferFull) return;
      this.#isBackPressured = playback.isBufferFull;
      viewer.setPaused(this.#isBackPressured);
    });
    const session = this.#session.getStatus();
    if (session.state === "ended" && !this.#hasEnded) playback.endStream();
    this.#hasEnded = session.state === "ended";
    if (!session.isSeeking || this.#hasEnded) playback.updatePosition();
    const [state, reason] = this.#deriveState(session);
    // The next broadcast starts live.
    if (state === "ended" && session.range?.hasEnded) this.#setIntent(undefined);
    return {
      ...this.#notes,
      state,
      reason,
      warning: reason === "unsupported_codec" ? this.#unsupportedType : undefined,
      channel: session.channel,
      name: session.name,
      title: session.title,
      renditions: session.renditions.filter((name) => !this.#undecodableRenditions.includes(name)),
      rendition: session.rendition,
      selectedRendition: this.#selectedRendition,
      delayMs: session.range?.hasEnded ? undefined : session.lagMs,
      hasMedia: playback.hasPlayed,
      isAudioOnly: playback.isAudioOnly,
      isPaused: state === "paused",
      isRewound: this.#intent.target !== undefined && !session.range?.hasEnded,
      targetBufferSeconds: playback.targetBufferSeconds,
      timeline: this.#getTimeline(session),
    };
  }

  setPaused(isPaused: boolean): void {
    this.#playback.setPaused(isPaused);
    this.#trackPause();
  }

  seekTo(seconds = Infinity): void {
    const session = this.#session.getStatus();
    const timeline = this.#getTimeline(session);
    const isBackward = timeline !== undefined && seconds < timeline.current;
    const margin = isBackward || session.range?.hasEnded ? 0 : LIVE_MARGIN_SECONDS;
    if (!timeline || seconds >= timeline.last - margin) return this.#watchChannel(session.channel);
    // At the live edge, the timeline is slightly ahead of the picture.
    const lead = Math.min(
      timeline.current - (this.#displayedSeconds ?? Infinity),
      LIVE_MARGIN_SECONDS,
    );
    this.#startSeek(Math.floor(Math.max(seconds - Math.max(lead, 0), timeline.first)), isBackward);
  }

  replay(): void {
    const { range } = this.#session.getStatus();
    if (range) this.#startSeek(range.broadcastStart, false);
  }

  /** Selects a quality by name, or `auto`. */
  selectRendition(name: string): void {
    this.#selectedRendition = name;
    const undecodable = this.#undecodableRenditions.at(-1);
    this.#session.updateViewer((viewer) => viewer.selectRendition(name, undecodable));
  }

  /** Follows or declines the raid in `status.raidChannel`. */
  answerRaid(isAccepted: boolean): void {
    const channel = this.#notes.raidChannel;
    this.#notes.raidChannel = undefined;
    if (!channel || !isAccepted) return;
    this.#notes = {};
    this.#unsupportedType = undefined;
    this.#watchChannel(channel);
    this.#listener.handleNotice("Raid: you are now watching a different streamer");
    this.#listener.handleRaid();
  }

  close(): void {
    this.#playback.close();
    this.#session.close();
  }

  /** The only place that decides the state. Nothing but the verifier's own `live` yields `live`. */
  #deriveState({ state, reason }: SessionStatus): [PlayerState, Reason?] {
    if (reason === "retired") return ["revoked", reason];
    for (const verdict of ["compromised", "revoked"] as const)
      if (state === verdict || (reason === verdict && !this.#playback.hasPlayed)) return [verdict];
    if (this.#unsupportedType) return ["error", "unsupported_codec"];
    if (reason === "not_video") return ["error", reason];
    if (this.#playback.isPaused) return ["paused"];
    const isReplay = this.#intent.target !== undefined;
    if (isReplay && this.#playback.isAdvancing) return ["rewind"];
    if (!isReplay && state === "live") return ["live"];
    const isRecent = performance.now() - this.#intent.startMs < SEEK_TIMEOUT_MS;
    if (isReplay && isRecent && !this.#playback.hasPlayed) return ["starting"];
    if (state === "ended" || (reason === "ended" && !isReplay)) return ["ended"];
    const isCause = reason !== undefined && !["paused", "ended", "revoked"].includes(reason);
    if (isCause) return ["stalled", reason as Reason];
    return [state === "starting" && !isReplay ? "starting" : "stalled"];
  }

  #getTimeline({ range }: SessionStatus): Timeline | undefined {
    if (!range) return undefined;
    const { first, last } = range;
    const isAtEdge = this.#intent.target === undefined && !this.#playback.isPaused;
    const current = isAtEdge ? last : (this.#displayedSeconds ?? this.#intent.target ?? last);
    return { first, last, current: Math.min(Math.max(current, first), last) };
  }

  #setIntent(target: number | undefined): void {
    this.#intent = { target, startMs: performance.now() };
    this.#playback.isFollowingEdge = target === undefined;
  }

  #watchChannel(channel: string): void {
    this.#resetPlayback(undefined);
    this.#session.updateViewer((viewer) => viewer.watchChannel(channel));
  }

  #startSeek(sequence: number, isBackward: boolean): void {
    this.#resetPlayback(sequence);
    this.#session.updateViewer((viewer) => viewer.seekTo(sequence, isBackward));
  }

  #resetPlayback(target: number | undefined): void {
    this.#setIntent(target);
    this.#displayedSeconds = this.#pauseStartMs = undefined;
    this.#hasEnded = false;
    this.#playback.discardMedia();
    this.#playback.setPaused(false);
  }

  /** Media keys pause the element directly, so the transitions are observed and not commanded. */
  #trackPause(): void {
    if (this.#playback.isPaused) return void (this.#pauseStartMs ??= performance.now());
    const pauseMs = performance.now() - (this.#pauseStartMs ?? Infinity);
    this.#pauseStartMs = undefined;
    if (pauseMs < MAX_RESUMABLE_PAUSE_MS || this.#intent.target !== undefined) return;
    if (this.#playback.hasPlayed) this.#reportGap(pauseMs / 1000, "late");
    this.#watchChannel(this.#session.getStatus().channel);
  }

  #handleEvent(event: SessionEvent): void {
    switch (event.kind) {
      case "fragment":
        return this.#handleFragment(event.fragment);
      case "renditions":
        this.#undecodableRenditions = event.types
          .filter(([, type]) => type.startsWith("video/") && !isVideoSupported(type))
          .map(([name]) => name);
        return this.selectRendition(this.#selectedRendition);
      case "flush":
        return this.#playback.discardMedia();
      case "conflict":
        this.#notes.proof = new Blob([event.proof], { type: "application/octet-stream" });
        return;
      case "rejected":
        this.#notes.rejectedCount = (this.#notes.rejectedCount ?? 0) + 1;
        return;
      case "raid":
        this.#notes.raidChannel = event.channel;
        // A viewer who has paused or rewound has not reached the raid, and chooses.
        if (this.#intent.target === undefined && !this.#playback.isPaused) this.answerRaid(true);
        return;
    }
  }

  #handleFragment(fragment: Fragment): void {
    const { mimeType } = fragment;
    this.#unsupportedType = undefined;
    if (MediaBuffer.isSupported(mimeType)) return this.#playback.pushFragment(fragment);
    if (!isVideoSupported(mimeType)) {
      this.#unsupportedType = mimeType;
    } else if (fragment.init) {
      this.#listener.handleNotice("This browser cannot decode the stream's sound");
      this.#session.updateViewer((viewer) => viewer.removeAudio());
    }
  }

  #reportGap(seconds: number, reason: string): void {
    this.#notes.gapCount = (this.#notes.gapCount ?? 0) + 1;
    this.#listener.handleNotice(describeGap(seconds, reason));
  }
}

/** Ignores the audio codec, which follows the first comma of `mimeType`. */
function isVideoSupported(mimeType: string): boolean {
  return MediaBuffer.isSupported(mimeType.replace(/,[^"]*/, ""));
}
