import assert from "node:assert/strict";
import { availableParallelism } from "node:os";
import { describe, test } from "node:test";
import { Cluster } from "./cluster";
import { type BrowserName, launchBrowser, PlayerPage } from "./player-page";

export interface Fixture {
  cluster: Cluster;
  player: PlayerPage;
  /** Opens `gust watch LINK --web OPTIONS` in the browser. */
  openLink: (link: string, options?: string) => Promise<void>;
}

/** Cores that keep one test's browser, encoder and relays on time while another file runs too. */
const CORES_PER_TEST = 4;

/** Defines a suite whose tests run concurrently, as far as the cores allow. */
export function describeSuite(name: string, defineTests: () => void): void {
  const concurrency = Math.ceil(availableParallelism() / CORES_PER_TEST);
  void describe(name, { concurrency }, defineTests);
}

export function testInBothBrowsers(
  name: string,
  runTest: (fixture: Fixture) => Promise<void>,
): void {
  testPlayer(name, runTest);
  testPlayer(name, runTest, "firefox");
}

/** Defines a test with its own cluster and browser. A failure prints their logs. */
export function testPlayer(
  name: string,
  runTest: (fixture: Fixture) => Promise<void>,
  browserName: BrowserName = "chromium",
): void {
  test(`${name} (${browserName})`, { timeout: 180_000 }, async (context) => {
    const cluster = new Cluster();
    const browser = await launchBrowser(browserName);
    context.after(() => Promise.all([browser.close(), cluster.stop()]));
    const player = await PlayerPage.create(browser);
    const openLink = async (link: string, options?: string) => {
      await player.page.goto(await cluster.servePlayer(link, options));
    };
    try {
      await cluster.start();
      await runTest({ cluster, player, openLink });
      assert.deepEqual(player.errors, []);
    } catch (error) {
      const states = player.readRecording().then((recording) => recording.states);
      const details = await Promise.allSettled([
        player.readStatus(),
        player.readLastFrame(),
        player.page
          .locator("video")
          .first()
          .evaluate(({ currentTime, buffered, readyState, seeking }: HTMLVideoElement) => ({
            currentTime,
            readyState,
            seeking,
            buffered: Array.from(buffered as never, (_, index) => [
              buffered.start(index),
              buffered.end(index),
            ]),
          })),
        states,
      ]);
      console.error(`${cluster.formatLogs()}\n${JSON.stringify(details)}`, player.errors);
      throw error;
    }
  });
}
