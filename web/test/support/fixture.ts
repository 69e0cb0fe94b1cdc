import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { availableParallelism } from "node:os";
import { describe, test, type TestContext } from "node:test";
import { fileURLToPath } from "node:url";
import type { BrowserContextOptions } from "playwright-core";
import { clipDirectory, Cluster } from "./cluster";
import { type BrowserName, launchBrowser, PlayerPage } from "./player-page";

export interface Fixture {
  cluster: Cluster;
  player: PlayerPage;
  /** Opens `gust watch LINK --web OPTIONS` in the browser. */
  openLink: (link: string, options?: string) => Promise<void>;
}

interface PageOptions extends BrowserContextOptions {
  /** The browser lacks WebCodecs. */
  isMse?: boolean;
}

/** scripts/release-checks runs every test without WebCodecs too. */
export const IS_MSE_FORCED = process.env.PLAYER_DECODING === "mse";
/** Over three times what one test's browser, encoder and relays use on average. */
const CORES_PER_TEST = 2;
const TEST_TIMEOUT_MS = 300_000;
/** Lets a test that has timed out print its result before its process is killed. */
const EXIT_TIMEOUT_MS = 30_000;
const ISOLATION_SCRIPT = fileURLToPath(new URL("../../../scripts/run-isolated", import.meta.url));

const definitions: { name: string; runTest: (context: TestContext) => Promise<void> }[] = [];
let suiteName = "";

/** Prefixes `name` to the names of the tests that `defineTests` defines. */
export function describeSuite(name: string, defineTests: () => void): void {
  suiteName = name;
  defineTests();
}

/** Returns the names of the tests that have been defined so far. */
export function listBrowserTests(): string[] {
  return definitions.map(({ name }) => name);
}

/** Runs the defined test `name` in this process. */
export function runBrowserTest(name: string): void {
  const { runTest } = definitions.find((definition) => definition.name === name)!;
  void test(name, { timeout: TEST_TIMEOUT_MS }, runTest);
}

/**
 * Runs each test of `fileByTest` in a process and namespaces of its own, so that it shares neither ports nor
 * the event loop of its proxies. `BROWSER_TEST_JOBS` is the number of tests at once.
 */
export function spawnBrowserTests(fileByTest: [string, string][]): void {
  const concurrency = Number(
    process.env.BROWSER_TEST_JOBS ?? Math.ceil(availableParallelism() / CORES_PER_TEST),
  );
  const command = [process.execPath, ...process.execArgv, process.argv[1]!];
  void describe("browser", { concurrency }, () => {
    for (const [name, file] of fileByTest)
      void test(name, async () => {
        const child = spawn(ISOLATION_SCRIPT, [...command, name, file], {
          env: { ...process.env, GUST_CLIP_DIRECTORY: clipDirectory },
          stdio: ["ignore", "pipe", "pipe"],
          timeout: TEST_TIMEOUT_MS + EXIT_TIMEOUT_MS,
          killSignal: "SIGKILL",
        });
        let output = "";
        for (const stream of [child.stdout, child.stderr])
          stream.setEncoding("utf8").on("data", (text: string) => (output += text));
        await once(child, "close");
        if (child.exitCode === 0 && output.includes(`✔ ${name} (`)) return;
        console.error(output.replace(/^ℹ .*\n/gm, ""));
        const failure = /failing tests:\s([^]*)/.exec(output)?.[1];
        assert.fail(failure ?? `exited with ${child.exitCode ?? child.signalCode}`);
      });
  });
}

export function testInBothBrowsers(
  name: string,
  runTest: (fixture: Fixture) => Promise<void>,
): void {
  testPlayer(name, runTest);
  testPlayer(name, runTest, "firefox");
}

/** Defines a test for WebCodecs, and one for a browser that has only Media Source Extensions. */
export function testWithBothDecoders(
  name: string,
  runTest: (fixture: Fixture) => Promise<void>,
): void {
  if (!IS_MSE_FORCED) testPlayer(name, runTest);
  testPlayer(name, runTest, "chromium", { isMse: true });
}

/** Defines a test with its own cluster and browser. A failure prints their logs. */
export function testPlayer(
  name: string,
  runTest: (fixture: Fixture) => Promise<void>,
  browserName: BrowserName = "chromium",
  { isMse = IS_MSE_FORCED, ...pageOptions }: PageOptions = {},
): void {
  const runWithFixture = async (context: TestContext) => {
    const cluster = new Cluster();
    const browser = await launchBrowser(browserName);
    context.after(() => Promise.all([browser.close(), cluster.stop()]));
    const player = await PlayerPage.create(browser, pageOptions);
    if (isMse) await player.disableWebCodecs();
    const openLink = async (link: string, options?: string) => {
      await player.page.goto(await cluster.servePlayer(link, options));
    };
    try {
      await cluster.start();
      await runTest({ cluster, player, openLink });
      assert.deepEqual(player.errors, []);
      assert.deepEqual(player.fallbacks, []);
    } catch (error) {
      const history = player.readRecording().then(({ states, notices }) => ({ states, notices }));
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
        history,
      ]);
      const report = `${context.name}:\n${cluster.formatLogs()}\n${JSON.stringify(details)}`;
      console.error(report, player.warnings, player.fallbacks, player.errors);
      throw error;
    }
  };
  const variant = isMse ? `${browserName}, MSE` : browserName;
  definitions.push({ name: `${suiteName}: ${name} (${variant})`, runTest: runWithFixture });
}
