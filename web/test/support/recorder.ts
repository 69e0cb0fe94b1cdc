// Records in the page what the browser presented, without asking the player.

import type { Reason } from "../../src/status";
import type { BARCODE } from "./cluster";

/** A frame that the browser presented, identified by its pixels and not by the player. */
export interface Frame {
  clipId: number;
  index: number;
  width: number;
  /** Whether a canvas or a video element showed it. */
  element: string;
  playbackRate: number;
  unixMs: number;
  state: string | null;
}

/** A state of the player, which began at `unixMs`. */
export interface StateEntry {
  state: string | null;
  reason?: Reason;
  unixMs: number;
  /** The player's timers ran after this time and kept the state. A frozen page does not extend it. */
  confirmedMs: number;
}

declare global {
  interface Window {
    /** Identifies the picture that the canvas or the video element holds. */
    readBarcode: () => Pick<Frame, "clipId" | "index" | "width" | "element"> & { height: number };
    /** Holds the latest samples that Web Audio has played. */
    soundAnalyser?: AnalyserNode;
    recording: {
      frames: Frame[];
      states: StateEntry[];
      notices: { text: string; unixMs: number }[];
      /** When each click and key press reached the page. */
      inputTimes: number[];
      underrunTimes: number[];
      /** The media times at which the buffer has had a hole. They do not depend on the machine's speed. */
      holeTimes: number[];
      /** When the page's timers, its paints, or a video element with enough data ran again after a freeze. */
      freezeEndTimes: number[];
      /** When each message that is large enough to hold media arrived. */
      mediaTimes: number[];
      /** When Web Audio was playing sound, at intervals of 50 ms. */
      soundTimes: number[];
    };
  }
}

/** Runs in the page. */
export function installRecorder({ bitCount, indexBitCount }: typeof BARCODE): void {
  window.recording = {
    frames: [],
    states: [],
    notices: [],
    inputTimes: [],
    underrunTimes: [],
    holeTimes: [],
    freezeEndTimes: [],
    mediaTimes: [],
    soundTimes: [],
  };
  // eslint-disable-next-line @typescript-eslint/unbound-method
  AudioNode.prototype.connect = new Proxy(AudioNode.prototype.connect, {
    apply(connect, node: AudioNode, parameters: unknown[]) {
      if (parameters[0] === node.context.destination) {
        window.soundAnalyser = new AnalyserNode(node.context, { fftSize: 32768 });
        Reflect.apply(connect, node, [window.soundAnalyser]);
      }
      return Reflect.apply(connect, node, parameters) as unknown;
    },
  });
  window.WebSocket = new Proxy(WebSocket, {
    construct(target, parameters: [string, string]) {
      const socket = new target(...parameters);
      socket.addEventListener("message", ({ data }: MessageEvent<ArrayBuffer>) => {
        // A header has under 500 bytes, and the smallest part of a test clip about 550.
        if (data.byteLength > 512) window.recording.mediaTimes.push(Date.now());
      });
      return socket;
    },
  });
  for (const type of ["click", "keydown"])
    addEventListener(type, () => window.recording.inputTimes.push(Date.now()), true);
  void new Promise((resolve) => addEventListener("DOMContentLoaded", resolve)).then(async () => {
    const { frames, states, notices, underrunTimes, holeTimes } = window.recording;
    const player = document.querySelector("gust-player");
    if (!player?.shadowRoot) return;
    const video = player.shadowRoot.querySelector("video")!;
    const canvas = player.shadowRoot.querySelector<HTMLCanvasElement>("#picture")!;
    player.addEventListener("statechange", () =>
      states.push({
        state: player.getAttribute("state"),
        reason: player.status.reason,
        unixMs: Date.now(),
        confirmedMs: 0,
      }),
    );
    const progressTimes = { timers: Infinity, paints: Infinity, video: Infinity };
    // A method, since tsx wraps other named functions in a helper that the page lacks.
    const monitor = {
      recordProgress(kind: keyof typeof progressTimes) {
        if (Date.now() - progressTimes[kind] > 200)
          window.recording.freezeEndTimes.push(Date.now());
        progressTimes[kind] = Date.now();
      },
    };
    // The player's own interval is shorter, so it has run between two calls.
    let [previousMs, previousSeconds] = [0, 0];
    setInterval(() => {
      if (states.length > 0) states.at(-1)!.confirmedMs = previousMs;
      previousMs = Date.now();
      monitor.recordProgress("timers");
      // The element's clock stops while the browser's audio process does not run.
      const canAdvance =
        video.readyState >= video.HAVE_FUTURE_DATA && !video.paused && !video.seeking;
      if (!canAdvance || video.currentTime !== previousSeconds) monitor.recordProgress("video");
      previousSeconds = video.currentTime;
      if (window.soundAnalyser?.context.state === "running") {
        const samples = new Float32Array(window.soundAnalyser.fftSize);
        window.soundAnalyser.getFloatTimeDomainData(samples);
        if (samples.subarray(-2400).some((sample) => sample > 0.005))
          window.recording.soundTimes.push(Date.now());
      }
      const { buffered } = video;
      if (buffered.length > 1 && !holeTimes.includes(buffered.end(0)))
        holeTimes.push(buffered.end(0));
    }, 50);
    new MutationObserver((mutations) => {
      for (const { textContent } of mutations.flatMap(({ addedNodes }) => [...addedNodes]))
        notices.push({ text: textContent!, unixMs: Date.now() });
    }).observe(player.shadowRoot.getElementById("notice")!, { childList: true });
    video.addEventListener(
      "waiting",
      () => frames.length > 1 && !video.seeking && underrunTimes.push(Date.now()),
    );
    const context = new OffscreenCanvas(640, 2).getContext("2d", {
      willReadFrequently: true,
    })!;
    context.imageSmoothingEnabled = false;
    window.readBarcode = () => {
      // The second row lies inside the barcode in every rendition.
      const source = canvas.checkVisibility() ? canvas : video;
      const size =
        source === canvas
          ? { width: canvas.width, height: canvas.height }
          : { width: video.videoWidth, height: video.videoHeight };
      const width = Math.max(Math.min(size.width, 640), 1);
      context.drawImage(source, 0, 0, width, size.height);
      const { data } = context.getImageData(0, 1, width, 1);
      let code = 0;
      for (let bit = 0; bit < bitCount; bit++)
        code |= Number(data[4 * Math.floor(((bit + 0.5) * width) / bitCount)]! > 127) << bit;
      const [clipId, index] = [code >> indexBitCount, code % 2 ** indexBitCount];
      return { clipId, index, ...size, element: source.localName };
    };
    // A canvas has no callback for a new frame, so each paint reads it.
    void (async () => {
      /** The paints for which the picture has not changed. A frozen page adds none. */
      let repeatCount = 0;
      for (let previous; ;) {
        await new Promise(requestAnimationFrame);
        monitor.recordProgress("paints");
        const picture = canvas.checkVisibility() ? window.readBarcode() : undefined;
        const isRepeat = picture && JSON.stringify(picture) === JSON.stringify(previous);
        previous = picture;
        repeatCount = isRepeat ? repeatCount + 1 : 0;
        if (repeatCount === 12) underrunTimes.push(Date.now());
        if (!picture || isRepeat) continue;
        const state = player.getAttribute("state");
        frames.push({ ...picture, playbackRate: 1, unixMs: Date.now(), state });
      }
    })();
    for (;;) {
      await new Promise((resolve) => video.requestVideoFrameCallback(resolve));
      // The player's own callback may reveal this frame. Animation callbacks follow in the same paint.
      await new Promise(requestAnimationFrame);
      if (video.videoWidth === 0 || !video.checkVisibility({ visibilityProperty: true })) continue;
      frames.push({
        ...window.readBarcode(),
        playbackRate: video.playbackRate,
        unixMs: Date.now(),
        state: player.getAttribute("state"),
      });
    }
  });
}
