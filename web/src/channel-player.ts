import { MediaBuffer } from "./playback/media-buffer";
import { Playback } from "./playback/playback";
import { MAX_BUFFER_SECONDS, type Surface } from "./playback/renderer";
import {
  type Fragment,
  type Gap,
  Session,
  type SessionEvent,
  type SessionStatus,
  type SessionTarget,
  type ShowSpan,
} from "./session";
import type { Player, PlayerState, PlayerStatus, Reason, Timeline } from "./status";
import { describeGap, describeMissingReplay } from "./texts";

/** A position this close to the end of a live timeline means live. */
const LIVE_MARGIN_SECONDS = 3;
/** After a longer pause at the live edge, rejoining is faster than decoding what was missed. */
const MAX_RESUMABLE_PAUSE_MS = 2000;
/**
 * Whenever the verifier resumes, it queues the three segments that it has fetched and fetches three more.
 * A refill must take more than that, or its queue would grow to megabytes.
 */
const REFILL_THRESHOLD_SECONDS = MAX_BUFFER_SECONDS - 4;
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
  /** The show whose replay has yet to give a fragment. */
  awaitedShow?: ShowSpan;
  /** A revocation restarted the replay. */
  isAfterRevocation?: boolean;
}

/** Plays one share link: joins the verifying session to playback. */
export class ChannelPlayer implements Player {
  readonly #listener: ChannelListener;
  readonly #session: Session;
  readonly #playback: Playback;
  #intent: Intent = { startMs: performance.now() };
  /** What is known about the channel, apart from the session's own state. */
  #notes: Pick<PlayerStatus, "gapCount" | "rejectedCount" | "proof" | "raidChannel"> = {};
  readonly #gapTimes = new Set<number | undefined>();
  #unsupportedType: string | undefined;
  #displayedSeconds: number | undefined;
  #displayedSequence: number | undefined;
  #pauseStartMs: number | undefined;
  #selectedRendition = "auto";
  /** The stream's qualities, or undefined until a part has named them. */
  #renditionNames: string[] | undefined;
  /** The qualities whose video this browser cannot decode. */
  #undecodableRenditions: string[] = [];
  #isBackPressured = false;
  #usesWebCodecs: boolean;
  #needsVideoElement = false;
  /** The session began as a replay, so it would play the next broadcast from the archive and without WebCodecs. */
  #isReplaySession = false;
  #title: string | undefined;
  /** The end of the newest show when a replay last found no video. */
  #emptyReplayEnd: number | undefined;

  constructor(surface: Surface, target: SessionTarget, listener: ChannelListener) {
    this.#listener = listener;
    this.#session = new Session(target, (event) => this.#handleEvent(event));
    this.#playback = new Playback(
      surface,
      {
        handleDisplayed: (captureTimeMs, sequence) => {
          [this.#displayedSeconds, this.#displayedSequence] = [captureTimeMs / 1000, sequence];
          this.#session.updateViewer((viewer) => viewer.handleDisplayed(captureTimeMs));
        },
        handleGap: (gap, captureTimeMs) => this.#reportGap(gap, captureTimeMs),
      },
      () => this.#selectDecoding(),
    );
    const { hasWebCodecs } = this.#playback;
    this.#usesWebCodecs = hasWebCodecs;
    this.#session.updateViewer((viewer) => viewer.selectLiveDecoding(hasWebCodecs));
  }

  /** The share link of the current channel, which changes on a raid. */
  get link(): string {
    return this.#session.link;
  }

  updateStatus(): PlayerStatus {
    const playback = this.#playback;
    playback.renderer.reportSkips();
    this.#trackPause();
    this.#applyBackPressure();
    this.#session.updateViewer();
    let session = this.#session.getStatus();
    if (this.#skipShowWithoutVideo(session)) session = this.#session.getStatus();
    playback.path.roundTripMs = session.roundTripMs ?? playback.path.roundTripMs;
    const hasEnded = session.state === "ended";
    if (hasEnded) playback.renderer.endStream();
    if (!session.isSeeking || hasEnded) playback.renderer.updatePosition();
    const [state, reason] = this.#deriveState(session);
    if (state === "ended") this.#reportFinalGap();
    const isDenied = reason === "not_admitted";
    if (isDenied && playback.renderer.hasMedia) playback.interruptMedia("unavailable");
    // The next broadcast starts live.
    if (state === "ended" && session.range?.hasEnded) this.#setIntent(undefined);
    if (this.#isReplaySession && this.#isAtEdge && session.range?.hasEnded === false)
      this.#rejoinEdge("restart");
    const show = this.#findShow(session);
    // The profile belongs to the newest run, which may have begun before its record is known.
    if (show && this.#intent.target !== undefined) this.#title = show.title;
    else if (state !== "paused" || !playback.renderer.hasMedia) this.#title = session.title;
    return {
      ...this.#notes,
      state,
      reason,
      warning: reason === "unsupported_codec" ? this.#unsupportedType : undefined,
      channel: session.channel,
      name: isDenied ? undefined : session.name,
      title: isDenied ? undefined : this.#title,
      renditions: session.renditions.filter((name) => !this.#undecodableRenditions.includes(name)),
      rendition: playback.log.entries[0]?.rendition,
      caption: playback.log.entries[0]?.caption,
      selectedRendition: this.#getAvailableSelection(),
      delayMs: session.range?.hasEnded ? undefined : session.lagMs,
      hasMedia: playback.renderer.hasMedia,
      isAudioOnly: playback.renderer.isAudioOnly,
      isPaused: state === "paused",
      isRewound: this.#intent.target !== undefined && !session.range?.hasEnded,
      targetBufferSeconds: playback.renderer.targetBufferSeconds,
      timeline: this.#getTimeline(session),
      shows: isDenied ? [] : session.shows,
      hasShowRecords: session.hasShowRecords,
      hasNoReplay: this.#emptyReplayEnd === (session.shows.at(-1)?.last ?? NaN),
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
    const [oldest, newest] = [session.shows[0], session.shows.at(-1)];
    if (!timeline || !oldest || !newest || seconds >= newest.last - margin)
      return this.#watchChannel(session.channel);
    // At the live edge, the timeline is slightly ahead of the picture.
    const lead = Math.min(
      timeline.current - (this.#displayedSeconds ?? Infinity),
      LIVE_MARGIN_SECONDS,
    );
    // The records of earlier shows arrive after the first picture.
    const first =
      findShowAt(session.shows, seconds)?.first ??
      Math.min(oldest.first, session.range?.first ?? Infinity);
    const target = Math.floor(Math.max(seconds - Math.max(lead, 0), first));
    // The end of a show may have no video, and the next video is another show's.
    const isAtEnd = Math.abs(timeline.last - seconds) <= LIVE_MARGIN_SECONDS;
    this.#startSeek(
      target,
      isBackward || (isAtEnd && first === timeline.first) ? first : undefined,
    );
  }

  replay(): void {
    const show = this.#session.getStatus().shows.at(-1);
    if (show) this.#replayShow(show);
  }

  /** Selects a quality by name, or `auto`. */
  selectRendition(name: string): void {
    const isChanged = name !== this.#selectedRendition;
    this.#selectedRendition = name;
    this.#applySelection();
    // The read-ahead of a replay has the previous quality.
    if (isChanged) this.#restartReplay();
  }

  /** Follows or declines the raid in `status.raidChannel`. */
  answerRaid(isAccepted: boolean): void {
    const channel = this.#notes.raidChannel;
    this.#notes.raidChannel = undefined;
    if (!channel || !isAccepted) return;
    this.#notes = {};
    this.#gapTimes.clear();
    this.#unsupportedType = undefined;
    this.#watchChannel(channel);
    this.#listener.handleNotice("Raid: you are now watching a different streamer");
    this.#listener.handleRaid();
  }

  /** Plays live video in the video element while `isNeeded`, as picture-in-picture requires. */
  requireVideoElement(isNeeded: boolean): void {
    this.#needsVideoElement = isNeeded;
    this.#selectDecoding();
  }

  close(): void {
    this.#playback.close();
    this.#session.close();
  }

  /** The only place that decides the state. Nothing but the verifier's own `live` yields `live`. */
  #deriveState({ state, reason }: SessionStatus): [PlayerState, Reason?] {
    if (reason === "retired") return ["revoked", reason];
    const isReplay = this.#intent.target !== undefined;
    // The verifier reads ahead of a replay, so it reaches an end or revoked video before playback.
    const isBehind = isReplay && this.#playback.renderer.hasUnplayedMedia;
    const hasVerdict = (verdict: string) =>
      state === verdict || (reason === verdict && !this.#playback.renderer.hasPlayed);
    if (hasVerdict("compromised")) return ["compromised"];
    if (hasVerdict("revoked") && !isBehind) return ["revoked"];
    if (this.#unsupportedType) return ["error", "unsupported_codec"];
    if (reason === "not_video") return ["error", reason];
    if (reason === "not_admitted") return ["stalled", reason];
    if (this.#playback.isPaused) return ["paused"];
    if (isReplay && this.#playback.renderer.isAdvancing) return ["rewind"];
    if (!isReplay && state === "live") return ["live"];
    const isRecent = performance.now() - this.#intent.startMs < SEEK_TIMEOUT_MS;
    if (isReplay && isRecent && !this.#playback.renderer.hasPlayed)
      return [this.#intent.isAfterRevocation ? "revoked" : "starting"];
    if ((state === "ended" && !isBehind) || (reason === "ended" && !isReplay)) return ["ended"];
    const isCause = reason !== undefined && !["paused", "ended", "revoked"].includes(reason);
    if (isCause) return ["stalled", reason as Reason];
    return [state === "starting" && !isReplay ? "starting" : "stalled"];
  }

  /** Returns the show on display, or else the one that was sought, or the newest. */
  #findShow({ shows }: SessionStatus): ShowSpan | undefined {
    const sequence = this.#isAtEdge ? undefined : (this.#displayedSequence ?? this.#intent.target);
    return findShowAt(shows, sequence ?? Infinity) ?? shows[0];
  }

  get #isAtEdge(): boolean {
    return this.#intent.target === undefined && !this.#playback.isPaused;
  }

  #getTimeline(session: SessionStatus): Timeline | undefined {
    const show = this.#findShow(session);
    if (!show) return undefined;
    const { first, last } = show;
    const current = this.#isAtEdge ? last : (this.#displayedSeconds ?? this.#intent.target ?? last);
    return { first, last, current: Math.min(Math.max(current, first), last) };
  }

  #replayShow(show: ShowSpan): void {
    this.#startSeek(show.first, undefined);
    this.#intent.awaitedShow = show;
    this.#playback.setPaused(false);
  }

  /** Moves a replay that found no video to the previous show, or to live. Returns whether it did. */
  #skipShowWithoutVideo({
    state,
    reason,
    passedSequence = 0,
    shows,
    channel,
  }: SessionStatus): boolean {
    const show = this.#intent.awaitedShow;
    if (!show) return false;
    const isAtTail = passedSequence === show.last && reason === "streamer_offline";
    if (passedSequence <= show.last && !isAtTail && !["ended", "revoked"].includes(state))
      return false;
    const previous = findShowAt(shows, show.first - 1);
    if (previous) {
      this.#replayShow(previous);
    } else {
      this.#emptyReplayEnd = shows.at(-1)?.last;
      this.#watchChannel(channel);
      this.#listener.handleNotice(describeMissingReplay(shows.some(({ isRevoked }) => isRevoked)));
    }
    return true;
  }

  #setIntent(target: number | undefined): void {
    this.#intent = { target, startMs: performance.now() };
    this.#playback.isFollowingEdge = target === undefined;
    this.#isReplaySession ||= target !== undefined;
  }

  /** The other decoder needs a keyframe, so a change at the live edge joins again. */
  #selectDecoding(): void {
    const usesWebCodecs = this.#playback.hasWebCodecs && !this.#needsVideoElement;
    if (usesWebCodecs === this.#usesWebCodecs) return;
    this.#usesWebCodecs = usesWebCodecs;
    this.#session.updateViewer((viewer) => viewer.selectLiveDecoding(usesWebCodecs));
    if (this.#intent.target !== undefined) return;
    if (!this.#playback.isPaused || !this.#displayedSeconds) return this.#rejoinEdge("late");
    // Only a replay can show the paused picture again.
    this.#setIntent(this.#displayedSeconds);
    this.#restartReplay();
  }

  /** Starts a live session. What the picture skips is one gap with `reason`. */
  #rejoinEdge(reason: string): void {
    this.#isReplaySession = false;
    this.#playback.interruptMedia(reason);
    this.#session.updateViewer((viewer) => viewer.watchChannel(viewer.getStatus().channel));
  }

  #watchChannel(channel: string): void {
    this.#isReplaySession = false;
    this.#resetPlayback(undefined);
    this.#playback.setPaused(false);
    this.#session.updateViewer((viewer) => viewer.watchChannel(channel));
  }

  /** In an outage, a seek moves to the video before it if that follows `lowerBound`. */
  #startSeek(seconds: number, lowerBound: number | undefined): void {
    this.#resetPlayback(seconds);
    this.#session.updateViewer((viewer) => viewer.seekTo(seconds, lowerBound));
  }

  /** Downloads a replay again from the fragment on display. At the live edge it does nothing. */
  #restartReplay(): void {
    if (this.#intent.target === undefined) return;
    if (this.#intent.awaitedShow) return this.#replayShow(this.#intent.awaitedShow);
    // A seek starts with the last fragment before its target.
    const seconds = this.#displayedSeconds ? this.#displayedSeconds + 0.001 : this.#intent.target;
    this.#setIntent(seconds);
    this.#playback.interruptMedia("unavailable");
    this.#session.updateViewer((viewer) => viewer.seekTo(seconds));
  }

  #resetPlayback(target: number | undefined): void {
    this.#setIntent(target);
    this.#displayedSeconds = this.#displayedSequence = this.#pauseStartMs = undefined;
    this.#playback.resetPosition();
  }

  #applyBackPressure(): void {
    const limit = this.#isBackPressured ? REFILL_THRESHOLD_SECONDS : MAX_BUFFER_SECONDS;
    if (this.#isBackPressured === this.#playback.renderer.readAheadSeconds > limit) return;
    this.#isBackPressured = !this.#isBackPressured;
    this.#session.updateViewer((viewer) => viewer.setPaused(this.#isBackPressured));
  }

  /** Returns the selected quality, or `auto` while the stream lacks it. */
  #getAvailableSelection(): string {
    const isMissing = this.#renditionNames?.includes(this.#selectedRendition) === false;
    return isMissing ? "auto" : this.#selectedRendition;
  }

  #applySelection(): void {
    const [name, undecodable] = [this.#getAvailableSelection(), this.#undecodableRenditions.at(-1)];
    this.#session.updateViewer((viewer) => viewer.selectRendition(name, undecodable));
  }

  /** Media keys pause the element directly, so the transitions are observed and not commanded. */
  #trackPause(): void {
    if (this.#playback.isPaused) return void (this.#pauseStartMs ??= performance.now());
    const pauseMs = performance.now() - (this.#pauseStartMs ?? Infinity);
    this.#pauseStartMs = undefined;
    if (pauseMs < MAX_RESUMABLE_PAUSE_MS || this.#intent.target !== undefined) return;
    const { channel, range } = this.#session.getStatus();
    if (range?.hasEnded && this.#displayedSeconds && this.#playback.renderer.hasUnplayedMedia) {
      // The show ended during the pause, so there is no live edge to return to.
      this.#setIntent(this.#displayedSeconds);
      return this.#restartReplay();
    }
    if (this.#playback.renderer.hasPlayed)
      this.#listener.handleNotice(describeGap(pauseMs / 1000, "late"));
    this.#watchChannel(channel);
  }

  #handleEvent(event: SessionEvent): void {
    switch (event.kind) {
      case "fragment":
        this.#handleFragment(event.fragment);
        // In a hidden tab, messages arrive while timers may run only once a minute.
        return this.#applyBackPressure();
      case "renditions":
        this.#undecodableRenditions = event.types
          .filter(([, type]) => type.startsWith("video/") && !isVideoSupported(type))
          .map(([name]) => name);
        this.#renditionNames = event.types.map(([name]) => name);
        return this.#applySelection();
      case "flush":
        if (!event.reason) return this.#playback.discardMedia();
        this.#playback.interruptMedia(event.reason);
        // The verifier would continue after the read-ahead, for which the streamer may vouch.
        this.#restartReplay();
        this.#intent.isAfterRevocation = event.reason === "revoked";
        return;
      case "conflict":
        this.#notes.proof = new Blob([event.proof], { type: "application/octet-stream" });
        return;
      case "rejected":
        this.#notes.rejectedCount = (this.#notes.rejectedCount ?? 0) + 1;
        return;
      case "raidWithdrawn":
        return this.answerRaid(false);
      case "raid":
        this.#notes.raidChannel = event.channel;
        // A viewer who has paused or rewound has not reached the raid, and chooses.
        if (this.#intent.target === undefined && !this.#playback.isPaused) this.answerRaid(true);
        return;
    }
  }

  #handleFragment(fragment: Fragment): void {
    const { mimeType } = fragment;
    this.#unsupportedType = this.#intent.awaitedShow = undefined;
    if (MediaBuffer.isSupported(mimeType)) return this.#playback.pushFragment(fragment);
    if (!isVideoSupported(mimeType)) {
      this.#unsupportedType = mimeType;
    } else if (fragment.isKeyframe) {
      this.#listener.handleNotice("This browser cannot decode the stream's sound");
      this.#session.updateViewer((viewer) => viewer.removeAudio());
    }
  }

  #reportFinalGap(): void {
    this.#session.updateViewer((viewer) => {
      const gap = viewer.takeFinalGap();
      if (gap) this.#playback.reportFinalGap(gap);
    });
  }

  /** A gap of the stream ends at `captureTimeMs`, and counts once however often it is passed. */
  #reportGap({ seconds, reason }: Gap, captureTimeMs: number | undefined): void {
    if (captureTimeMs === undefined || !this.#gapTimes.has(captureTimeMs))
      this.#notes.gapCount = (this.#notes.gapCount ?? 0) + 1;
    this.#gapTimes.add(captureTimeMs);
    this.#listener.handleNotice(describeGap(seconds, reason));
  }
}

/** Returns the last of `shows` that starts at or before `seconds`. */
function findShowAt(shows: ShowSpan[], seconds: number): ShowSpan | undefined {
  return shows.findLast(({ first }) => first <= seconds);
}

/** Ignores the audio codec, which follows the first comma of `mimeType`. */
function isVideoSupported(mimeType: string): boolean {
  return MediaBuffer.isSupported(mimeType.replace(/,[^"]*/, ""));
}
