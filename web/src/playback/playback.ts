import type { FinalGap, Fragment } from "../session";
import { FragmentLog, type PlaybackListener } from "./fragment-log";
import { FrameRenderer } from "./frame-renderer";
import { MseRenderer } from "./mse-renderer";
import type { Renderer, RendererHost, Surface } from "./renderer";

/** Plays verified fragments, each with the renderer that takes its form. */
export class Playback implements RendererHost {
  isFollowingEdge = true;
  readonly path = { roundTripMs: 0, expectedJitterMs: 0 };
  readonly log: FragmentLog;
  readonly #mseRenderer: MseRenderer;
  #frameRenderer: FrameRenderer | undefined;
  #renderer: Renderer;
  #isPaused = false;

  /** After `handleDecoderFailure`, fragments of frames are ignored. */
  constructor(surface: Surface, listener: PlaybackListener, handleDecoderFailure: () => void) {
    this.log = new FragmentLog(listener);
    this.#renderer = this.#mseRenderer = new MseRenderer(surface, this);
    this.#frameRenderer = FrameRenderer.create(surface, this, (cause) => {
      console.info("gust-player: using Media Source Extensions:", cause);
      if (this.#renderer === this.#frameRenderer) this.interruptMedia("undecodable");
      this.#frameRenderer?.close();
      [this.#renderer, this.#frameRenderer] = [this.#mseRenderer, undefined];
      handleDecoderFailure();
    });
  }

  /** Fragments of frames can be played. */
  get hasWebCodecs(): boolean {
    return this.#frameRenderer !== undefined;
  }

  /** The renderer of the last fragment. */
  get renderer(): Omit<Renderer, "pushFragment" | "discardMedia" | "applyPause" | "close"> {
    return this.#renderer;
  }

  get isPaused(): boolean {
    return this.#isPaused;
  }

  /** The type of `fragment` must be supported. Its form may change only after the media is discarded. */
  pushFragment(fragment: Fragment): void {
    const renderer = fragment.media.kind === "frames" ? this.#frameRenderer : this.#mseRenderer;
    if (renderer) (this.#renderer = renderer).pushFragment(fragment);
  }

  reportFinalGap(gap: FinalGap): void {
    this.log.reportFinalGap(gap, this.#renderer.deferredFragment);
  }

  /** Shows no further frame of anything pushed so far. */
  discardMedia(): void {
    this.#renderer.discardMedia();
    this.log.clearEntries();
  }

  interruptMedia(reason: string): void {
    if (this.#renderer.hasMedia) this.log.startInterruption(reason);
    this.discardMedia();
  }

  /** Discards the media because the user has chosen another position, which is no gap. */
  resetPosition(): void {
    this.log.cancelInterruption();
    this.discardMedia();
  }

  setPaused(isPaused: boolean): void {
    const wasPaused = this.#isPaused;
    this.#isPaused = isPaused;
    this.#renderer.applyPause(wasPaused);
  }

  close(): void {
    this.#mseRenderer.close();
    this.#frameRenderer?.close();
  }
}
