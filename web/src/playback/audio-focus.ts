/** Browsers give no media controls to a shorter clip. */
const SILENCE_SECONDS = 6;
const SAMPLE_RATE = 8000;

let silenceUrl: string | undefined;

/** Returns a WAV file of 16-bit mono silence. */
function createSilence(): Blob {
  const size = SILENCE_SECONDS * SAMPLE_RATE * 2;
  const encode = (...fields: number[]) => Uint32Array.from(fields);
  const format = encode(16, 0x1_0001, SAMPLE_RATE, SAMPLE_RATE * 2, 0x10_0002);
  const header = ["RIFF", encode(36 + size), "WAVEfmt ", format, "data", encode(size)];
  return new Blob([...header, new ArrayBuffer(size)], { type: "audio/wav" });
}

/**
 * Plays silence in a media element beside Web Audio. Only an element reports a refusal by the autoplay
 * policy, gets media keys and lock-screen controls, and is paused by the system for a call.
 */
export class AudioFocus {
  readonly #element = new Audio((silenceUrl ??= URL.createObjectURL(createSilence())));
  readonly #handleBlocked: () => void;
  #isHeld = false;

  constructor(handleBlocked: () => void, handleSystemPause: (isPaused: boolean) => void) {
    const element = this.#element;
    this.#handleBlocked = handleBlocked;
    element.loop = true;
    element.onplay = element.onpause = () => {
      if (element.paused !== this.#isHeld || element.error) return;
      this.#isHeld = !element.paused;
      handleSystemPause(element.paused);
    };
  }

  setHeld(isHeld: boolean): void {
    if (isHeld === this.#isHeld) return;
    this.#isHeld = isHeld;
    if (!isHeld) return this.#element.pause();
    this.#element.play().catch((error: DOMException) => {
      // Any other rejection means a pause, or that there is no sound device.
      if (error.name !== "NotAllowedError") return;
      this.#isHeld = false;
      this.#handleBlocked();
    });
  }

  close(): void {
    this.#isHeld = false;
    this.#element.removeAttribute("src");
    this.#element.load();
  }
}
