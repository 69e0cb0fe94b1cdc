// Decodes live fragments with WebCodecs, and decides when each picture and sound is presented.

import { AudioFeed } from "./audio-feed";
import type { FragmentRequest, WorkerEvent, WorkerRequest } from "./messages";
import { JOIN_TIMEOUT_MS, PlayoutClock } from "./playout-clock";
import { type Picture, VideoQueue } from "./video-queue";

/** A join shows no picture that is further than this behind the newest header. */
const BACKLOG_THRESHOLD_MS = 650;
/** A decoder that cannot keep up still shows a picture this often. */
const MAX_PICTURE_INTERVAL_MS = 250;
/** Lets the clock be steered between distant pictures. */
const MAX_TIMER_MS = 50;
/** A canvas would show these transfer functions without their dynamic range. */
const HDR_TRANSFERS = ["pq", "hlg"];

function postEvent(event: WorkerEvent): void {
  const transfer = event.kind === "due" && event.picture ? [event.picture.frame] : [];
  postMessage(event, { transfer });
}

function reportFailure(error: unknown): void {
  postEvent({ kind: "failure", message: String(error) });
}

/** Plays the fragments between two resets. */
class Presenter {
  readonly #clock = new PlayoutClock();
  readonly #audio: AudioFeed;
  readonly #video = new VideoQueue(() => this.#updateSafely(), reportFailure);
  /** The fragments that have no picture, and so are reported by the clock. */
  readonly #soundFragments: { fragmentId: number; timeMs: number }[] = [];
  /** The newest picture that is due and has not been shown. */
  #duePicture: Picture | undefined;
  /** From this time on, a picture is shown although newer ones are due. */
  #pictureDeadlineMs = performance.now() + JOIN_TIMEOUT_MS;
  #isInBacklog = true;
  #needsVideoRestart = false;
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(audio: AudioFeed) {
    this.#audio = audio;
  }

  /** The jumps of a join would garble the sound, so it has no time until they have ended. */
  getSoundTimeMs(): number {
    const nowMs = performance.now();
    return this.#clock.isJoining(nowMs) ? NaN : this.#clock.getMediaTimeMs(nowMs);
  }

  pushFragment(request: FragmentRequest): void {
    const { fragmentId, fragment, video, audio, output } = request;
    const [clock, nowMs] = [this.#clock, performance.now()];
    const { captureTimeMs, hasNewInit, isDiscontinuity, orientation } = fragment;
    this.#isInBacklog &&= fragment.backlogMs > BACKLOG_THRESHOLD_MS;
    this.#needsVideoRestart ||= hasNewInit || isDiscontinuity;
    if (video) {
      const source = { fragmentId, orientation, pixelAspect: video.pixelAspect };
      this.#video.pushTrack(video, source, this.#needsVideoRestart);
      this.#needsVideoRestart = false;
    } else if (audio) {
      this.#soundFragments.push({ fragmentId, timeMs: fragment.startSeconds * 1000 });
    }
    this.#audio.updateTiming(typeof output === "object" ? output : undefined);
    if (isDiscontinuity || output === "muted") this.#audio.endTrack();
    if (audio && output !== "muted" && !this.#isInBacklog) this.#audio.pushTrack(audio);

    if (!video && !audio) return;
    clock.path = request.path;
    clock.delays = { videoMs: this.#video.delayMs, audioMs: this.#audio.delayMs };
    const [videoMs, audioMs] = [video, audio].map(
      (track) => track && track.frames[0]!.decodeTimestamp / 1000,
    );
    const jumpMs = clock.handleArrival(nowMs, { videoMs, audioMs, captureTimeMs, isDiscontinuity });
    const endSeconds = clock.getMediaTimeMs(nowMs) / 1000;
    if (jumpMs > 0)
      postEvent({ kind: "jump", fragmentId, startSeconds: endSeconds - jumpMs / 1000, endSeconds });
    this.#updateSafely();
  }

  endStream(): void {
    this.#isInBacklog = false;
    this.#video.endStream();
    this.#audio.endTrack();
    this.#updateSafely();
  }

  close(): void {
    clearTimeout(this.#timer);
    this.#soundFragments.length = 0;
    this.#duePicture?.frame.close();
    this.#duePicture = undefined;
    this.#video.close();
    this.#audio.discardSound();
  }

  #updateSafely(): void {
    try {
      this.#presentDueMedia();
    } catch (error) {
      reportFailure(error);
    }
  }

  #presentDueMedia(): void {
    const [clock, video, nowMs] = [this.#clock, this.#video, performance.now()];
    clock.delays.videoMs = video.delayMs;
    clock.updateOffset(nowMs);
    // A timer's delay is rounded down to a millisecond.
    const timeMs = clock.getMediaTimeMs(nowMs) + 1;
    for (let picture; (picture = video.takePicture(timeMs));) {
      this.#duePicture?.frame.close();
      this.#duePicture = picture;
    }
    const isBehind = this.#isInBacklog || video.isBehind(timeMs);
    video.feedDecoder(timeMs);
    const sounds = this.#soundFragments;
    const dueSound = sounds.splice(0, sounds.findLastIndex((next) => next.timeMs <= timeMs) + 1);
    const bufferSeconds = clock.bufferMs / 1000;
    if (!isBehind || nowMs > this.#pictureDeadlineMs) {
      const picture = this.#duePicture;
      if (picture) {
        const transfer = String(picture.frame.colorSpace.transfer);
        if (HDR_TRANSFERS.includes(transfer)) throw new Error(`the video is ${transfer} HDR`);
        this.#duePicture = undefined;
        this.#pictureDeadlineMs = nowMs + MAX_PICTURE_INTERVAL_MS;
        postEvent({ kind: "due", fragmentId: picture.source.fragmentId, picture, bufferSeconds });
      }
      // Sound proves nothing about a picture that is behind it.
      const fragmentId = dueSound.at(-1)?.fragmentId;
      if (fragmentId !== undefined && !video.isBehind(timeMs))
        postEvent({ kind: "due", fragmentId, bufferSeconds });
    }
    clearTimeout(this.#timer);
    const waitMs = Math.min(video.nextTimeMs, sounds[0]?.timeMs ?? Infinity) - timeMs + 1;
    if (waitMs < Infinity || this.#duePicture)
      this.#timer = setTimeout(() => this.#updateSafely(), Math.min(waitMs, MAX_TIMER_MS));
  }
}

/** Runs in the worker. */
export function serveDecoding(): void {
  let presenter: Presenter | undefined;
  const audio = new AudioFeed(
    () => presenter?.getSoundTimeMs() ?? NaN,
    (format) => postEvent({ kind: "format", format }),
    reportFailure,
  );
  onmessage = ({ data: request }: MessageEvent<WorkerRequest>) => {
    try {
      switch (request.kind) {
        case "fragment":
          return (presenter ??= new Presenter(audio)).pushFragment(request);
        case "end":
          return presenter?.endStream();
        case "reset":
          return void (presenter = presenter?.close() ?? undefined);
        case "worklet":
          return audio.connectWorklet(request.port);
      }
    } catch (error) {
      reportFailure(error);
    }
  };
}
