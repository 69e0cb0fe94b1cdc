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
  #suspendTimer: number | undefined;
  #isResuming = false;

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
    if (gain !== this.#gain) {
      this.#gainNode.gain.setTargetAtTime(gain, 0, GAIN_TIME_SECONDS);
      // A request that the autoplay policy has blocked stays pending, and a gesture needs a new one.
      [this.#gain, this.#isResuming] = [gain, false];
      clearTimeout(this.#suspendTimer);
      if (gain === 0)
        this.#suspendTimer = window.setTimeout(() => void context.suspend(), SUSPEND_TIMEOUT_MS);
    }
    if (gain === 0 || this.#isResuming || context.state === "running") return;
    this.#isResuming = true;
    const handleSettled = () => (this.#isResuming = false);
    context.resume().then(handleSettled, handleSettled);
  }

  close(): void {
    clearTimeout(this.#suspendTimer);
    void this.#context.close();
  }
}
