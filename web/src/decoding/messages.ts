// The messages between the page, the decoding worker and the audio worklet.

import type { Fragment, Track } from "../session";

export const WORKER_NAME = "gust-decoder";
export const PROCESSOR_NAME = "gust-audio";

/** The position of a running audio output, in milliseconds of its context. */
export interface OutputTiming {
  /** The time that is audible now. */
  audibleMs: number;
  /** The time up to which the context has rendered. */
  renderedMs: number;
}

/** What the page knows about the path from the relay, apart from arrival times. */
export interface PathEstimate {
  roundTripMs: number;
  /** Jitter to allow for before it is measured. */
  expectedJitterMs: number;
}

export interface AudioFormat {
  sampleRate: number;
  channelCount: number;
}

/** Identifies the fragment of a picture, and says how to draw it. */
export interface PictureSource {
  fragmentId: number;
  orientation: Fragment["orientation"];
  pixelAspect: number;
}

export interface FragmentRequest {
  kind: "fragment";
  /** Increases over the life of the worker. */
  fragmentId: number;
  fragment: Omit<Fragment, "media">;
  video: Track | undefined;
  audio: Track | undefined;
  path: PathEstimate;
  /** `muted` if no sound is requested, and `starting` until the output runs. */
  output: OutputTiming | "muted" | "starting";
}

export type WorkerRequest =
  | FragmentRequest
  /** No fragment follows for now. */
  | { kind: "end" }
  /** Discards every fragment so far. */
  | { kind: "reset" }
  /** Connects the worklet that plays the format of the last `format` event. */
  | { kind: "worklet"; port: MessagePort };

export type WorkerEvent =
  /** Playback has reached a fragment. Without `picture`, only its sound advances. */
  | {
      kind: "due";
      fragmentId: number;
      picture?: { frame: VideoFrame; source: PictureSource };
      bufferSeconds: number;
    }
  /** The clock jumped over this range of media time, when that fragment was the newest. */
  | { kind: "jump"; fragmentId: number; startSeconds: number; endSeconds: number }
  | { kind: "format"; format: AudioFormat }
  /** WebCodecs cannot play the stream. */
  | { kind: "failure"; message: string };

/** Times are in samples. `null` discards all sound. */
export type WorkletRequest = {
  channels: Float32Array[];
  /** The media time of the first sample. */
  position: number;
  /** The context's time minus the media time that it should play then, or NaN for silence. */
  offset: number;
} | null;
