import type { Track } from "../session";
import type { AudioFormat, OutputTiming, WorkletRequest } from "./messages";

/** The timing of the output is filtered over this many reports, each of which may have been delayed. */
const TIMING_SAMPLE_COUNT = 16;
/** The sound follows the clock by this much. A picture takes one to three refreshes from the canvas to the screen. */
const DISPLAY_DELAY_MS = 36;
/** What decoding takes, and what the worklet needs ahead of its position to fade out or splice. */
const WORKLET_MARGIN_MS = 16;
/** Web Audio mixes only these layouts down to the speakers. Of others it would drop channels. */
const CHANNEL_COUNTS = [1, 2, 6];

/** Decodes sound as it arrives, and sends it to the worklet with the time at which to play it. */
export class AudioFeed {
  readonly #getMediaTimeMs: () => number;
  readonly #handleFormat: (format: AudioFormat) => void;
  readonly #handleError: (error: unknown) => void;
  #decoder: AudioDecoder | undefined;
  #configKey = "";
  /** Of the frames in the decoder. */
  #timestamps: number[] = [];
  #format: AudioFormat | undefined;
  #port: MessagePort | undefined;
  /** The local time at which the context's time 0 was audible, and how far ahead the context renders. */
  #timings: { epochMs: number; leadMs: number }[] = [];

  /** `getMediaTimeMs` returns the time of the picture, or NaN for silence. */
  constructor(
    getMediaTimeMs: () => number,
    handleFormat: (format: AudioFormat) => void,
    handleError: (error: unknown) => void,
  ) {
    this.#getMediaTimeMs = getMediaTimeMs;
    this.#handleFormat = handleFormat;
    this.#handleError = handleError;
  }

  /** How long before its time on the clock sound must arrive. Undefined unless the output runs. */
  get delayMs(): number | undefined {
    const leads = this.#timings.map(({ leadMs }) => leadMs);
    if (leads.length === 0) return undefined;
    return Math.max(...leads) + WORKLET_MARGIN_MS - DISPLAY_DELAY_MS;
  }

  connectWorklet(port: MessagePort): void {
    [this.#port, this.#timings] = [port, []];
  }

  updateTiming(timing: OutputTiming | undefined): void {
    if (!timing) return void (this.#timings = []);
    const { audibleMs, renderedMs } = timing;
    const sample = { epochMs: performance.now() - audibleMs, leadMs: renderedMs - audibleMs };
    this.#timings = [...this.#timings, sample].slice(-TIMING_SAMPLE_COUNT);
  }

  pushTrack({ codec, description, dimensions, frames }: Track): void {
    const configKey = [codec, description, dimensions].join();
    if (configKey !== this.#configKey) this.endTrack();
    this.#configKey = configKey;
    if (!this.#decoder) {
      const [sampleRate, numberOfChannels] = dimensions;
      this.#decoder = this.#createDecoder();
      this.#decoder.configure({ codec, description, sampleRate, numberOfChannels });
    }
    for (const frame of frames) {
      this.#timestamps.push(frame.timestamp);
      this.#decoder.decode(new EncodedAudioChunk(frame));
    }
  }

  /** Makes the next track start a decoder. What has been pushed still plays. */
  endTrack(): void {
    const decoder = this.#decoder;
    this.#decoder = undefined;
    // A failure also reaches the error callback.
    decoder?.flush().then(
      () => decoder.close(),
      () => undefined,
    );
  }

  discardSound(): void {
    this.#timestamps.length = 0;
    this.endTrack();
    this.#port?.postMessage(null satisfies WorkletRequest);
  }

  #createDecoder(): AudioDecoder {
    // Chromium counts samples from the first timestamp, and so would ignore a hole.
    const timestamps: number[] = (this.#timestamps = []);
    const handleOutput = (data: AudioData) => {
      const timestamp = timestamps.shift();
      try {
        if (timestamp !== undefined) this.#sendSound(data, timestamp / 1000);
      } catch (error) {
        this.#handleError(error);
      }
      data.close();
    };
    return new AudioDecoder({ output: handleOutput, error: this.#handleError });
  }

  #sendSound(data: AudioData, timeMs: number): void {
    const { sampleRate, numberOfChannels: channelCount, numberOfFrames } = data;
    if (sampleRate !== this.#format?.sampleRate || channelCount !== this.#format.channelCount) {
      if (!CHANNEL_COUNTS.includes(channelCount))
        throw new Error(`the sound has ${channelCount} channels`);
      [this.#format, this.#port, this.#timings] = [{ sampleRate, channelCount }, undefined, []];
      this.#handleFormat(this.#format);
    }
    const channels = Array.from({ length: channelCount }, (_, planeIndex) => {
      const samples = new Float32Array(numberOfFrames);
      data.copyTo(samples, { planeIndex, format: "f32-planar" });
      return samples;
    });
    const epochMs = Math.min(...this.#timings.map(({ epochMs }) => epochMs));
    const offsetMs = performance.now() - epochMs - this.#getMediaTimeMs() + DISPLAY_DELAY_MS;
    const convertToSamples = (durationMs: number) => Math.round((durationMs * sampleRate) / 1000);
    this.#port?.postMessage({
      channels,
      position: convertToSamples(timeMs),
      offset: Number.isFinite(offsetMs) ? convertToSamples(offsetMs) : NaN,
    } satisfies WorkletRequest);
  }
}
