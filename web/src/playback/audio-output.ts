import { type AudioFormat, type OutputTiming, PROCESSOR_NAME } from "../decoding/messages";

/** The time constant of a change of volume, which would otherwise click. */
const GAIN_TIME_SECONDS = 0.004;
/** The device is released after this long without sound. */
const SUSPEND_TIMEOUT_MS = 1000;

/** The Web Audio graph that plays one format. The browser resamples it and mixes it to the speakers. */
export class AudioOutput {
  readonly #context: AudioContext;
  readonly #gainNode: GainNode;
  #gain = 0;
  #lastUseMs = performance.now();
  #isChangingState = false;

  constructor(sampleRate: number) {
    this.#context = new AudioContext({ sampleRate });
    this.#gainNode = new GainNode(this.#context, { gain: 0 });
    this.#gainNode.connect(this.#context.destination);
  }

  /** Returns the port that takes the sound. */
  async startWorklet({ channelCount }: AudioFormat): Promise<MessagePort> {
    await this.#context.audioWorklet.addModule(import.meta.url);
    const options = { numberOfInputs: 0, outputChannelCount: [channelCount] };
    const node = new AudioWorkletNode(this.#context, PROCESSOR_NAME, options);
    node.connect(this.#gainNode);
    return node.port;
  }

  /** Returns undefined unless the device is playing. */
  readTiming(): OutputTiming | undefined {
    const { contextTime, performanceTime = 0 } = this.#context.getOutputTimestamp();
    if (this.#context.state !== "running" || !contextTime) return undefined;
    const renderedMs = this.#context.currentTime * 1000;
    const audibleMs = contextTime * 1000 + performance.now() - performanceTime;
    // Just after a start, the timestamp is still that of the suspension.
    return audibleMs <= renderedMs ? { audibleMs, renderedMs } : undefined;
  }

  /** Sets the volume. Call it repeatedly: it also resumes after an interruption, such as a locked screen. */
  applyGain(gain: number): void {
    const context = this.#context;
    if (gain !== this.#gain) this.#gainNode.gain.setTargetAtTime(gain, 0, GAIN_TIME_SECONDS);
    // A request that the autoplay policy has blocked stays pending, and a gesture needs a new one.
    if (gain > 0 && this.#gain === 0) this.#isChangingState = false;
    this.#gain = gain;
    if (gain > 0) this.#lastUseMs = performance.now();
    const isNeeded = performance.now() - this.#lastUseMs < SUSPEND_TIMEOUT_MS;
    if (this.#isChangingState || isNeeded === (context.state === "running")) return;
    this.#isChangingState = true;
    const handleSettled = () => (this.#isChangingState = false);
    (isNeeded ? context.resume() : context.suspend()).then(handleSettled, handleSettled);
  }

  close(): void {
    void this.#context.close();
  }
}
