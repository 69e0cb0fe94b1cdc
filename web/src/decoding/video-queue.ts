import type { Frame, Track } from "../session";
import type { PictureSource } from "./messages";

/** Hardware decoders stop if more of their few output buffers are held. */
const MAX_DECODED_COUNT = 4;
/** A minute at 60 pictures a second. More wait only for a decoder that has stopped. */
const MAX_QUEUED_COUNT = 3600;
/** Above the longest refresh of a stream without keyframes, which a decoder may withhold. */
const MAX_WITHHELD_COUNT = 600;
/** A decoder that is fewer pictures behind catches up by itself. */
const MIN_SKIPPED_COUNT = 30;
/** Above the pictures that any decoder holds back. */
const MAX_DECODING_COUNT = 64;
/** The decoder's delay is the lowest of this many pictures, since the others waited in its queue. */
const DELAY_SAMPLE_COUNT = 16;

export interface Picture {
  frame: VideoFrame;
  source: PictureSource;
}

interface Entry {
  frame: Frame;
  source: PictureSource;
  /** The decoder starts anew at this frame. */
  config: VideoDecoderConfig | undefined;
}

/** Holds encoded pictures, and decodes each shortly before it is due. Times are media times. */
export class VideoQueue {
  readonly #decoder: VideoDecoder;
  readonly #entries: (Entry | "end")[] = [];
  readonly #decoding: Entry[] = [];
  readonly #decoded: Picture[] = [];
  #needsKeyframe = true;
  #flushCount = 0;
  #inputCountSinceOutput = 0;
  /** The decode time of the last input, minus the local time at which the decoder got it. */
  #inputOffsetMs = 0;
  #delaySamples: number[] = [];

  constructor(handleChange: () => void, handleError: (error: Error) => void) {
    this.#decoder = new VideoDecoder({
      output: (frame) => {
        this.#handleOutput(frame);
        handleChange();
      },
      error: handleError,
    });
    this.#decoder.ondequeue = handleChange;
  }

  /** How long after the input with a decode time the picture with that presentation time comes out. */
  get delayMs(): number {
    return this.#delaySamples.length > 0 ? Math.min(...this.#delaySamples) : 0;
  }

  /** The time of the next decoded picture. */
  get nextTimeMs(): number {
    return (this.#decoded[0]?.frame.timestamp ?? Infinity) / 1000;
  }

  pushTrack(track: Track, source: PictureSource, isRestart: boolean): void {
    this.#needsKeyframe ||= isRestart;
    for (const frame of track.frames) {
      if (this.#needsKeyframe && frame.type !== "key") continue;
      const { codec, description, dimensions } = track;
      const [codedWidth, codedHeight] = dimensions;
      const config = { codec, description, codedWidth, codedHeight, optimizeForLatency: true };
      this.#entries.push({ frame, source, config: this.#needsKeyframe ? config : undefined });
      this.#needsKeyframe = false;
    }
    if (this.#entries.length > MAX_QUEUED_COUNT || this.#inputCountSinceOutput > MAX_WITHHELD_COUNT)
      throw new Error("the video decoder has stopped");
  }

  /** Lets the decoder output its last pictures. */
  endStream(): void {
    this.#entries.push("end");
    this.#needsKeyframe = true;
  }

  /** Returns whether a picture that is due at `timeMs` has yet to enter the decoder. */
  isBehind(timeMs: number): boolean {
    return this.#isDue(this.#entries[0], timeMs);
  }

  /** Returns the next picture if it is due at `timeMs`. The caller closes it. */
  takePicture(timeMs: number): Picture | undefined {
    return this.nextTimeMs <= timeMs ? this.#decoded.shift() : undefined;
  }

  feedDecoder(timeMs: number): void {
    const [entries, decoder] = [this.#entries, this.#decoder];
    if (this.isBehind(timeMs)) this.#skipToKeyframe(timeMs);
    while (entries[0] && this.#decoded.length + decoder.decodeQueueSize < MAX_DECODED_COUNT) {
      const entry = entries.shift()!;
      if (entry === "end" || entry.config) this.#flushDecoder();
      if (entry === "end") continue;
      if (entry.config) decoder.configure(entry.config);
      decoder.decode(new EncodedVideoChunk(entry.frame));
      this.#inputCountSinceOutput++;
      this.#inputOffsetMs = entry.frame.decodeTimestamp / 1000 - performance.now();
      if (this.#decoding.push(entry) > MAX_DECODING_COUNT) this.#decoding.shift();
    }
  }

  close(): void {
    if (this.#decoder.state !== "closed") this.#decoder.close();
    for (const { frame } of this.#decoded.splice(0)) frame.close();
    this.#entries.length = 0;
  }

  #isDue(entry: Entry | "end" | undefined, timeMs: number): boolean {
    return typeof entry === "object" && entry.frame.decodeTimestamp / 1000 + this.delayMs <= timeMs;
  }

  /** Drops what precedes a due keyframe, so that a slow decoder does not fall ever further behind. */
  #skipToKeyframe(timeMs: number): void {
    const entries = this.#entries;
    const index = entries.findLastIndex((entry, index) => {
      const next = entries[index + 1];
      if (entry === "end" || entry.frame.type !== "key" || typeof next !== "object") return false;
      // In an open group of pictures, the next one is presented earlier and needs the dropped ones.
      return this.#isDue(next, timeMs) && next.frame.timestamp > entry.frame.timestamp;
    });
    if (index < MIN_SKIPPED_COUNT) return;
    const dropped = entries.splice(0, index).filter((entry) => entry !== "end");
    (entries[0] as Entry).config ??= dropped.findLast(({ config }) => config)?.config;
  }

  #flushDecoder(): void {
    if (this.#decoder.state !== "configured") return;
    this.#flushCount++;
    // A failure also reaches the error callback.
    this.#decoder.flush().then(
      () => this.#flushCount--,
      () => undefined,
    );
  }

  #handleOutput(frame: VideoFrame): void {
    this.#inputCountSinceOutput = 0;
    const index = this.#decoding.findIndex((entry) => entry.frame.timestamp === frame.timestamp);
    const [entry] = this.#decoding.splice(Math.max(index, 0), 1);
    if (!entry) return frame.close();
    this.#decoded.push({ frame, source: entry.source });
    if (this.#flushCount > 0) return;
    const delayMs = performance.now() + this.#inputOffsetMs - frame.timestamp / 1000;
    this.#delaySamples = [...this.#delaySamples, delayMs].slice(-DELAY_SAMPLE_COUNT);
  }
}
