// Runs on the audio thread.

import { PROCESSOR_NAME, type WorkletRequest } from "./messages";
import { SoundRing } from "./sound-ring";

declare const sampleRate: number;
declare const currentFrame: number;
declare const AudioWorkletProcessor: new () => { port: MessagePort };
declare function registerProcessor(name: string, processor: unknown): void;

export function serveSound(): void {
  class Processor extends AudioWorkletProcessor {
    readonly #ring: SoundRing;
    #offset = NaN;

    constructor({ outputChannelCount }: AudioWorkletNodeOptions) {
      super();
      this.#ring = new SoundRing(sampleRate, outputChannelCount![0]!);
      this.port.onmessage = ({ data: request }: MessageEvent<WorkletRequest>) => {
        this.#offset = request?.offset ?? NaN;
        if (request) this.#ring.writeSound(request.channels, request.position);
        else this.#ring.discardSound();
      };
    }

    process(_inputs: unknown, [outputs]: Float32Array[][]): boolean {
      this.#ring.renderSound(outputs!, currentFrame - this.#offset);
      return true;
    }
  }
  registerProcessor(PROCESSOR_NAME, Processor);
}
