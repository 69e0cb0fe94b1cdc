import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import {
  type Browser,
  type BrowserContextOptions,
  chromium,
  firefox,
  type Page,
} from "playwright-core";
import type { PlayerState, PlayerStatus, Reason } from "../../src/status";
import { BARCODE, FRAME_RATE, type Publisher } from "./cluster";
import { type Frame, installRecorder } from "./recorder";
import { DEFAULT_TIMEOUT_MS, waitUntil } from "./wait";

/** Frames that a busy browser may drop in a row without interrupting playback. */
const MAX_INDEX_STEP = FRAME_RATE / 2;
/** A longer interval between two fragments can leave a correct player a second behind. */
const MAX_MEDIA_INTERVAL_MS = 700;
/** A player skips to live at most this long after a stall, and may do so just before it is recorded. */
const SKIP_DELAY_MS = { min: -1000, max: 5000 };

/** Applies the autoplay policy of a first visit, since automation counts as a gesture. */
export const BLOCK_SOUND_SCRIPT = `{
  const { play } = HTMLMediaElement.prototype;
  HTMLMediaElement.prototype.play = function () {
    return this.muted ? play.call(this) : Promise.reject(new DOMException("", "NotAllowedError"));
  };
  addEventListener("click", () => (HTMLMediaElement.prototype.play = play), true);
}`;

export type BrowserName = "chromium" | "firefox";

export function launchBrowser(name: BrowserName = "chromium"): Promise<Browser> {
  const findProgram = (program: string) =>
    process.env[name.toUpperCase()] ?? execFileSync("which", [program]).toString().trim();
  if (name === "chromium")
    return chromium.launch({ executablePath: findProgram("chromium"), args: ["--disable-gpu"] });
  // This channel drives an unmodified Firefox through WebDriver BiDi.
  return firefox.launch({ channel: "moz-firefox", executablePath: findProgram("firefox-esr") });
}

/**
 * The player in a browser tab, with a record of every frame, state and notice that it showed. Tests
 * read whatever is transient from that record, so that a slow test process cannot miss it.
 */
export class PlayerPage {
  readonly errors: Error[] = [];
  /** What the player logged, such as decode errors. */
  readonly warnings: string[] = [];
  /** Why the player left WebCodecs. The fixture fails on them, so that tests stay on the default path. */
  readonly fallbacks: string[] = [];

  private constructor(readonly page: Page) {
    page.on("console", (message) => {
      const list = message.type() === "info" ? this.fallbacks : this.warnings;
      if (message.text().startsWith("gust-player")) list.push(message.text());
    });
    // Firefox reports a WebSocket that is closed while it connects as an error of the page.
    page.on(
      "pageerror",
      (error) =>
        /connection to (the server at )?wss?:/.test(
          `${error.name}:${error.message}${error.stack}`,
        ) || this.errors.push(error),
    );
  }

  static async create(browser: Browser, options?: BrowserContextOptions): Promise<PlayerPage> {
    const page = await browser.newPage({ ignoreHTTPSErrors: true, ...options });
    page.setDefaultTimeout(DEFAULT_TIMEOUT_MS);
    await page.addInitScript(installRecorder, BARCODE);
    return new PlayerPage(page);
  }

  get isChromium(): boolean {
    return this.page.context().browser()!.browserType().name() === "chromium";
  }

  /** Makes later pages lack WebCodecs, so that they play live video with Media Source Extensions. */
  async disableWebCodecs(): Promise<void> {
    await this.page.addInitScript("delete window.VideoDecoder");
  }

  async readRecording(): Promise<Window["recording"]> {
    // Playwright's own serialization is slow enough to disturb the page and this process.
    const text = await this.page.evaluate(() => JSON.stringify(window.recording));
    return JSON.parse(text) as Window["recording"];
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
    const title = await waitUntil(`reason ${reason}`, () =>
      this.page.evaluate((reason) => {
        const { status, shadowRoot } = document.querySelector("gust-player")!;
        return status.reason === reason && shadowRoot!.getElementById("overlay-title")!.textContent;
      }, reason),
    );
    assert.equal(title, label);
  }

  /** Waits until the last frame has at least `index`. */
  async waitForIndex(index: number): Promise<void> {
    await waitUntil(
      `frame ${index}`,
      async () => ((await this.readLastFrame())?.index ?? -1) >= index,
    );
  }

  /**
   * Waits until `count` frames of `clipId` have played in `state` after `startMs`, and returns the
   * last one. Dropped frames count, and a jump does not.
   */
  async waitForFrames({
    clipId = 1,
    state = "live",
    count = FRAME_RATE,
    startMs = Date.now(),
  } = {}): Promise<Frame> {
    const query = { clipId, state, count, startMs, maxStep: MAX_INDEX_STEP };
    return waitUntil(`${count} frames of clip ${clipId} in state ${state}`, () =>
      this.page.evaluate(({ clipId, state, count, startMs, maxStep }) => {
        let playedCount = 0;
        return window.recording.frames
          .filter(
            (frame) => frame.unixMs > startMs && frame.clipId === clipId && frame.state === state,
          )
          .find(({ index }, position, frames) => {
            const step = index - (frames[position - 1]?.index ?? -Infinity);
            playedCount += step >= 0 && step <= maxStep ? step : 1;
            return playedCount >= count;
          });
      }, query),
    );
  }

  /** Waits until the timeline starts at the run of `publisher`, whose record may follow the first picture. */
  async waitForTimelineStart(publisher: Publisher): Promise<void> {
    const first = Number(await publisher.waitForLog(/(?<=Live from sequence )\d+/));
    await waitUntil(
      `a timeline from sequence ${first}`,
      async () => (await this.readStatus()).timeline?.first === first,
    );
  }

  /** Waits until a notice that matches `pattern` has been shown. */
  async waitForNotice(pattern: RegExp): Promise<void> {
    await waitUntil(`notice ${pattern}`, async () =>
      (await this.readRecording()).notices.some(({ text }) => pattern.test(text)),
    );
  }

  /**
   * Waits for the rewind that the last click or key press started. Returns the time of that input,
   * the frame on display at it, and the earliest frame since.
   */
  async waitForRewind(): Promise<{ inputMs: number; origin?: Frame; target: Frame }> {
    const inputMs = (await this.readRecording()).inputTimes.at(-1)!;
    await this.waitForFrames({ state: "rewind", count: 1, startMs: inputMs });
    const { frames } = await this.readRecording();
    const later = frames.filter(({ unixMs }) => unixMs > inputMs);
    const target = later.reduce((first, frame) => (frame.index < first.index ? frame : first));
    return { inputMs, origin: frames[frames.length - later.length - 1], target };
  }

  /**
   * Returns whether the page froze or the media paused after `startMs` and shortly before `skipMs`, which
   * justifies a skip to live. A pause of at least `stillMs` is the stream's own, and justifies none.
   */
  async hasStallBefore(skipMs: number, startMs: number, stillMs = Infinity): Promise<boolean> {
    const { freezeEndTimes, mediaTimes } = await this.readRecording();
    const pauseEndTimes = mediaTimes
      .filter((unixMs) => unixMs > startMs)
      .filter((unixMs, index, times) => {
        const intervalMs = unixMs - (times[index - 1] ?? unixMs);
        return intervalMs > MAX_MEDIA_INTERVAL_MS && intervalMs < stillMs;
      });
    return [...freezeEndTimes.filter((unixMs) => unixMs > startMs), ...pauseEndTimes].some(
      (unixMs) => skipMs - unixMs >= SKIP_DELAY_MS.min && skipMs - unixMs <= SKIP_DELAY_MS.max,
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
    const canvas = this.page.locator("#picture");
    assert.equal(await canvas.evaluate(({ width }: HTMLCanvasElement) => width), 0);
    assert.ok(await this.page.locator("#overlay").isVisible());
  }
}
