import {
  type AudioFormat,
  type PictureSource,
  WORKER_NAME,
  type WorkerEvent,
  type WorkerRequest,
} from "../decoding/messages";
import type { Fragment } from "../session";
import { AudioFocus } from "./audio-focus";
import { AudioOutput } from "./audio-output";
import { FREEZE_TIMEOUT_MS, type Renderer, type RendererHost, type Surface } from "./renderer";

/** Jumps that are closer together are one gap. */
const MAX_JUMP_INTERVAL_MS = 500;

/** Bounds the memory that a pixel aspect ratio can claim. */
const MAX_CANVAS_WIDTH = 8192;

/** Plays the live edge with WebCodecs. A worker decodes and times the frames, and the page presents them. */
export class FrameRenderer implements Renderer {
  hasPlayed = false;
  targetBufferSeconds = 0;
  readonly #surface: Surface;
  readonly #host: RendererHost;
  readonly #worker = new Worker(import.meta.url, { type: "module", name: WORKER_NAME });
  readonly #handleFailure: (cause: unknown) => void;
  readonly #focus: AudioFocus;
  #output: AudioOutput | undefined;
  /** The ID of the next fragment. Those of the log's entries precede it without a hole. */
  #nextId = 0;
  /** Events about lower IDs concern discarded media. */
  #firstId = 0;
  /** The newest fragment that the worker has reached. */
  #dueId = -1;
  /** The newest picture, while a pause or a hidden tab keeps it from being drawn. */
  #picture: { frame: VideoFrame; source: PictureSource } | undefined;
  #lastAdvanceMs = 0;
  #skip = { seconds: 0, timeMs: 0 };
  #hasEnded = false;

  /** Returns undefined if the browser or the page does not allow WebCodecs in a worker. */
  static create(surface: Surface, host: RendererHost, handleFailure: (cause: unknown) => void) {
    if (!["VideoDecoder", "AudioDecoder", "AudioWorkletNode"].every((name) => name in window))
      return undefined;
    // Decoding sound crashes the page in WebKitGTK 2.50, and Safari is untested.
    if (navigator.vendor.startsWith("Apple")) return undefined;
    try {
      return new FrameRenderer(surface, host, handleFailure);
    } catch {
      // This script has another origin than the page.
      return undefined;
    }
  }

  private constructor(
    surface: Surface,
    host: RendererHost,
    handleFailure: (cause: unknown) => void,
  ) {
    [this.#surface, this.#host, this.#handleFailure] = [surface, host, handleFailure];
    this.#focus = new AudioFocus(
      () => surface.blockSound(),
      (isPaused) => host.setPaused(isPaused),
    );
    this.#worker.onmessage = ({ data }: MessageEvent<WorkerEvent>) => this.#handleEvent(data);
    this.#worker.onerror = () => handleFailure("the worker failed");
    // A canvas is exempt from the autoplay policy, but the user's choice is not.
    if (navigator.getAutoplayPolicy?.("mediaelement") === "disallowed") host.setPaused(true);
  }

  get hasMedia(): boolean {
    return this.hasPlayed;
  }

  get isAdvancing(): boolean {
    return this.hasPlayed && performance.now() - this.#lastAdvanceMs < FREEZE_TIMEOUT_MS;
  }

  get isAudioOnly(): boolean {
    return this.hasPlayed && this.#host.log.entries[0]!.mimeType.startsWith("audio/");
  }

  get hasUnplayedMedia(): boolean {
    return this.#host.log.entries.length > 1;
  }

  get readAheadSeconds(): number {
    return this.#host.isPaused ? this.#host.log.measureMedia(0, Infinity) : 0;
  }

  /** The volume at which sound should be heard now. */
  get #gain(): number {
    const { muted, volume } = this.#surface.video;
    const hasSound = /mp4a|opus/.test(this.#host.log.entries.at(-1)?.mimeType ?? "");
    return muted || this.#host.isPaused || !hasSound ? 0 : volume;
  }

  /** The index in the log of the newest fragment that is due. */
  get #dueIndex(): number {
    return this.#dueId - this.#nextId + this.#host.log.entries.length;
  }

  pushFragment({ media, ...fragment }: Fragment): void {
    const { log } = this.#host;
    if (media.kind !== "frames" || (log.entries.length === 0 && !fragment.isKeyframe)) return;
    log.addEntry(fragment);
    this.#hasEnded = false;
    const output = this.#gain === 0 ? "muted" : (this.#output?.readTiming() ?? "starting");
    const { video, audio } = media;
    const [fragmentId, path] = [this.#nextId++, this.#host.path];
    this.#postRequest({
      kind: "fragment",
      fragmentId,
      fragment,
      video,
      audio,
      output,
      path,
    });
  }

  endStream(): void {
    if (!this.#hasEnded) this.#postRequest({ kind: "end" });
    this.#hasEnded = true;
  }

  discardMedia(): void {
    this.#postRequest({ kind: "reset" });
    [this.#firstId, this.#dueId, this.hasPlayed] = [this.#nextId, -1, false];
    this.#skip.seconds = 0;
    this.#clearPicture();
    this.#output?.applyGain(0);
    this.#focus.setHeld(false);
  }

  /** The worker plays on during a pause, so playback resumes at the live edge. */
  applyPause(): void {
    this.#applySound();
  }

  reportSkips(): void {
    if (performance.now() - this.#skip.timeMs < MAX_JUMP_INTERVAL_MS) return;
    this.#host.log.reportSkip(this.#skip.seconds, "late");
    this.#skip.seconds = 0;
  }

  updatePosition(): void {
    this.#applySound();
    if (this.#picture) this.#presentDueMedia();
  }

  close(): void {
    this.#worker.onmessage = this.#worker.onerror = null;
    this.#worker.terminate();
    this.#clearPicture();
    this.#output?.close();
    this.#output = undefined;
    this.#focus.close();
  }

  #postRequest(request: WorkerRequest): void {
    this.#worker.postMessage(request, request.kind === "worklet" ? [request.port] : []);
  }

  #handleEvent(event: WorkerEvent): void {
    if (event.kind === "failure") return this.#handleFailure(event.message);
    if (event.kind === "format") return void this.#startOutput(event.format);
    const isDiscarded = event.fragmentId < this.#firstId;
    if (event.kind === "jump") {
      if (isDiscarded || this.#host.isPaused || !this.hasPlayed) return;
      const seconds = this.#host.log.measureMedia(event.startSeconds, event.endSeconds);
      return void (this.#skip = {
        seconds: this.#skip.seconds + seconds,
        timeMs: performance.now(),
      });
    }
    if (isDiscarded) return event.picture?.frame.close();
    if (event.picture) {
      this.#picture?.frame.close();
      this.#picture = event.picture;
    }
    this.#dueId = Math.max(this.#dueId, event.fragmentId);
    this.targetBufferSeconds = event.bufferSeconds;
    this.#presentDueMedia();
  }

  async #startOutput(format: AudioFormat): Promise<void> {
    this.#output?.close();
    let output = (this.#output = undefined as AudioOutput | undefined);
    try {
      output = this.#output = new AudioOutput(format.sampleRate);
      const port = await output.startWorklet(format);
      if (output === this.#output) this.#postRequest({ kind: "worklet", port });
    } catch (error) {
      if (output === this.#output) this.#handleFailure(error);
    }
  }

  #applySound(): void {
    const gain = this.hasPlayed ? this.#gain : 0;
    this.#output?.applyGain(gain);
    this.#focus.setHeld(gain > 0 && !this.#hasEnded);
  }

  #presentDueMedia(): void {
    if (this.#host.isPaused) return;
    const isFirst = !this.hasPlayed;
    [this.hasPlayed, this.#lastAdvanceMs] = [true, performance.now()];
    if (this.#picture && !document.hidden) {
      drawPicture(this.#surface.canvas, this.#picture.frame, this.#picture.source);
      this.#picture.frame.close();
      this.#picture = undefined;
    }
    if (isFirst) this.#applySound();
    this.#host.log.reportDisplayed(this.#dueIndex);
    if (this.isAudioOnly) this.#clearPicture();
  }

  #clearPicture(): void {
    this.#picture?.frame.close();
    this.#picture = undefined;
    Object.assign(this.#surface.canvas, { hidden: true, width: 0, height: 0 });
  }
}

/** Gives `canvas` the displayed size of the picture, in square pixels. */
function drawPicture(canvas: HTMLCanvasElement, frame: VideoFrame, source: PictureSource): void {
  const { width: codedWidth, height } = frame.visibleRect!;
  const width = Math.min(Math.round(codedWidth * source.pixelAspect), MAX_CANVAS_WIDTH);
  const [a, b, c, d] = source.orientation.map(Math.sign) as typeof source.orientation;
  const size = a === 0 ? { width: height, height: width } : { width, height };
  if (canvas.width !== size.width || canvas.height !== size.height)
    Object.assign(canvas, size, { hidden: false });
  const context = canvas.getContext("2d", { alpha: false })!;
  context.setTransform(a, b, c, d, size.width / 2, size.height / 2);
  context.drawImage(frame, -width / 2, -height / 2, width, height);
}
