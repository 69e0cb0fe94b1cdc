import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { type Browser, chromium, firefox, type Page } from "playwright-core";
import type { PlayerState, PlayerStatus, Reason } from "../../src/status";
import { BARCODE, FRAME_RATE } from "./cluster";
import { waitUntil } from "./wait";

/** A frame that the browser presented, identified by its pixels and not by the player. */
export interface Frame {
  clipId: number;
  index: number;
  width: number;
  unixMs: number;
  state: string | null;
}

declare global {
  interface Window {
    recording: {
      frames: Frame[];
      states: { state: string | null; unixMs: number }[];
      underrunTimes: number[];
    };
  }
}

export type BrowserName = "chromium" | "firefox";

export function launchBrowser(name: BrowserName = "chromium"): Promise<Browser> {
  const findProgram = (program: string) =>
    process.env[name.toUpperCase()] ?? execFileSync("which", [program]).toString().trim();
  if (name === "chromium")
    return chromium.launch({ executablePath: findProgram("chromium"), args: ["--disable-gpu"] });
  // This channel drives an unmodified Firefox through WebDriver BiDi.
  return firefox.launch({ channel: "moz-firefox", executablePath: findProgram("firefox-esr") });
}

/** The player in a browser tab, with a record of every frame and state that it showed. */
export class PlayerPage {
  readonly errors: Error[] = [];

  private constructor(readonly page: Page) {
    // Firefox reports a WebSocket that is closed while it connects as an error of the page.
    page.on(
      "pageerror",
      (error) =>
        /connection to (the server at )?wss?:/.test(
          `${error.name}:${error.message}${error.stack}`,
        ) || this.errors.push(error),
    );
  }

  static async create(browser: Browser): Promise<PlayerPage> {
    const page = await browser.newPage({ ignoreHTTPSErrors: true });
    await page.addInitScript(installRecorder, BARCODE);
    return new PlayerPage(page);
  }

  get isChromium(): boolean {
    return this.page.context().browser()!.browserType().name() === "chromium";
  }

  readRecording(): Promise<Window["recording"]> {
    return this.page.evaluate(() => window.recording);
  }

  readStatus(): Promise<PlayerStatus> {
    return this.page.evaluate(() => document.querySelector("gust-player")!.status);
  }

  readLastFrame(): Promise<Frame | undefined> {
    return this.page.evaluate(() => window.recording.frames.at(-1));
  }

  async waitForState(state: PlayerState, timeoutMs?: number): Promise<void> {
    await waitUntil(
      `state ${state}`,
      async () => (await this.readStatus()).state === state,
      timeoutMs,
    );
  }

  async waitForReason(reason: Reason, label: string): Promise<void> {
    await waitUntil(`reason ${reason}`, async () => (await this.readStatus()).reason === reason);
    assert.equal(await this.page.textContent("#overlay-title"), label);
  }

  /** Waits for `count` further frames of `clipId` in `state`, and returns the last one. */
  async waitForFrames({ clipId = 1, state = "live", count = FRAME_RATE } = {}): Promise<Frame> {
    const query = { clipId, state, count, startMs: Date.now() };
    return waitUntil(`${count} frames of clip ${clipId} in state ${state}`, () =>
      this.page.evaluate(
        ({ clipId, state, count, startMs }) =>
          window.recording.frames.filter(
            (frame) => frame.unixMs > startMs && frame.clipId === clipId && frame.state === state,
          )[count - 1],
        query,
      ),
    );
  }

  async assertFramesInOrder(): Promise<void> {
    const { frames } = await this.readRecording();
    const positions = frames.map(({ clipId, index }) => (clipId << BARCODE.indexBitCount) + index);
    assert.deepEqual(
      positions,
      [...positions].sort((first, second) => first - second),
    );
  }

  async assertNoPicture(): Promise<void> {
    const readyState = await this.page
      .locator("video")
      .evaluate((video: HTMLVideoElement) => video.readyState);
    assert.equal(readyState, 0);
    assert.ok(await this.page.locator("#overlay").isVisible());
  }
}

/** Runs in the page. */
function installRecorder({ bitCount, indexBitCount }: typeof BARCODE): void {
  window.recording = { frames: [], states: [], underrunTimes: [] };
  void new Promise((resolve) => addEventListener("DOMContentLoaded", resolve)).then(async () => {
    const { frames, states, underrunTimes } = window.recording;
    const player = document.querySelector("gust-player");
    if (!player?.shadowRoot) return;
    const video = player.shadowRoot.querySelector("video")!;
    player.addEventListener("statechange", () =>
      states.push({ state: player.getAttribute("state"), unixMs: Date.now() }),
    );
    video.addEventListener(
      "waiting",
      () => frames.length > 1 && !video.seeking && underrunTimes.push(Date.now()),
    );
    const context = new OffscreenCanvas(640, 2).getContext("2d", {
      willReadFrequently: true,
    })!;
    context.imageSmoothingEnabled = false;
    for (;;) {
      await new Promise((resolve) => video.requestVideoFrameCallback(resolve));
      // The player's own callback may reveal this frame. Animation callbacks follow in the same paint.
      await new Promise(requestAnimationFrame);
      if (video.videoWidth === 0 || !video.checkVisibility({ visibilityProperty: true })) continue;
      // The second row lies inside the barcode in every rendition.
      const width = Math.min(video.videoWidth, 640);
      context.drawImage(video, 0, 0, width, video.videoHeight);
      const { data } = context.getImageData(0, 1, width, 1);
      let code = 0;
      for (let bit = 0; bit < bitCount; bit++)
        code |= Number(data[4 * Math.floor(((bit + 0.5) * width) / bitCount)]! > 127) << bit;
      frames.push({
        clipId: code >> indexBitCount,
        index: code % 2 ** indexBitCount,
        width: video.videoWidth,
        unixMs: Date.now(),
        state: player.getAttribute("state"),
      });
    }
  });
}
