import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import path from "node:path";
import { addCaptions } from "./support/captions";
import { FRAME_RATE } from "./support/cluster";
import { describeSuite, type Fixture, IS_MSE_FORCED, testPlayer } from "./support/fixture";
import { BLOCK_SOUND_SCRIPT } from "./support/player-page";
import { DelayProxy } from "./support/proxy";
import { waitUntil } from "./support/wait";

const PHONE = { viewport: { width: 360, height: 740 }, hasTouch: true };

describeSuite("phones", () => {
  testOnPhone(
    "unmutes at the first tap, and fills the window without the full screen API",
    async (fixture) => {
      const { cluster, player, openLink } = fixture;
      const { page } = player;
      await page.addInitScript(BLOCK_SOUND_SCRIPT);
      await page.addInitScript(
        `Object.defineProperty(document, "fullscreenEnabled", { value: false })`,
      );
      await openLink((await cluster.startBroadcast()).link);
      await page.locator("#unmute").waitFor();
      await player.waitForFrames();
      await page.tap("#stage");
      await page.locator("#unmute").waitFor({ state: "hidden" });
      await waitForSound(fixture);
      assert.equal(await page.getAttribute("#mute", "aria-pressed"), "false");

      // An ancestor with a transform would confine a fixed position.
      await page.locator("main").evaluate(({ style }) => (style.transform = "translateY(20px)"));
      const element = page.locator("gust-player");
      const inlineBox = await element.boundingBox();
      await page.tap("#fullscreen");
      assert.deepEqual(await element.boundingBox(), { x: 0, y: 0, ...PHONE.viewport });
      assert.ok(await page.locator("#badge").isVisible());
      const readOpacity = (id: string) =>
        page.locator(id).evaluate((element) => getComputedStyle(element).opacity);
      await waitUntil("hidden controls", async () => (await readOpacity("#controls")) === "0");
      assert.equal(await readOpacity("#bars"), "1");
      await page.tap("#stage");
      await player.waitForFrames({ count: 1 });
      await page.tap("#fullscreen");
      assert.deepEqual(await element.boundingBox(), inlineBox);
      const { states } = await player.readRecording();
      assert.ok(states.every(({ state }) => state !== "paused"));
    },
  );

  testOnPhone("has lock-screen controls and picture-in-picture", async (fixture) => {
    const { cluster, player, openLink } = fixture;
    const { page } = player;
    await page.addInitScript(`{
      window.actions = {};
      navigator.mediaSession.setActionHandler = (action, handler) => (actions[action] = handler);
    }`);
    const channel = await cluster.generateIdentity();
    const { link, rtmpUrl } = await cluster.startPublisher(
      "--identity identity.key --name Gunnvor --title Show",
    );
    cluster.startEncoder(await cluster.encodeClip(), rtmpUrl);
    await openLink(link);
    const waitForSession = (expected: string) =>
      waitUntil(`the media session ${expected}`, () =>
        page.evaluate((expected) => {
          const { metadata, playbackState } = navigator.mediaSession;
          return (
            [playbackState, metadata?.title, metadata?.artist, metadata?.album].join() === expected
          );
        }, expected),
      );
    await waitForSession(`playing,Show,Gunnvor,Verified live: ${channel}`);
    await page.evaluate("actions.pause()");
    await waitForSession(`paused,Show,Gunnvor,Paused: ${channel}`);
    await page.evaluate("actions.play()");
    const { element } = await player.waitForFrames();

    await page.tap("#pip");
    await page.locator("video:picture-in-picture").waitFor();
    assert.equal((await player.waitForFrames()).element, "video");
    await page.evaluate(() => document.exitPictureInPicture());
    await waitUntil(
      "the usual decoder",
      async () => (await player.readLastFrame())!.element === element,
    );
    await player.waitForFrames();
    await page.evaluate(() => (location.hash = ""));
    await waitForSession("none,,,");
  });

  testOnPhone("recovers after a locked screen and a change of network", async (fixture) => {
    const { cluster, player, openLink } = fixture;
    const proxy = new DelayProxy(cluster.relays[0]!.browser_url);
    const { link, publisher } = await cluster.startBroadcast();
    await openLink(link, `--only-relay ${await proxy.listen()}`);
    const before = await player.waitForFrames();
    await waitForSound(fixture);
    // A locked phone suspends the page and its sound device, and loses its connections.
    const devtools = await player.page.context().newCDPSession(player.page);
    await player.page.evaluate(
      () => void (window.soundAnalyser?.context as AudioContext | undefined)?.suspend(),
    );
    await devtools.send("Debugger.enable");
    await devtools.send("Debugger.pause");
    proxy.setOffline(true);
    await publisher.waitForFurtherMedia(6);
    proxy.setOffline(false);
    await devtools.send("Debugger.resume");
    const after = await player.waitForFrames();
    assert.ok(after.index > before.index + 5 * FRAME_RATE, `${before.index} to ${after.index}`);
    await waitForSound(fixture);
    await player.waitForNotice(/^Gap: \d+ s/);
    // After a change of network, the old connections stay open and carry nothing.
    proxy.silenceConnections();
    await player.waitForIndex((await player.readLastFrame())!.index + 4 * FRAME_RATE);
    await player.waitForFrames();
    await waitForSound(fixture);
    await player.assertFramesInOrder();
  });

  testOnPhone(
    "shows CEA-608 captions as text: live, in a replay and in a file",
    async (fixture) => {
      const { cluster, player, openLink } = fixture;
      const { page } = player;
      const clip = await cluster.encodeClip();
      const file = path.join(cluster.directory, clip);
      writeFileSync(
        file,
        addCaptions(readFileSync(file), (seconds) => `<b>from ${Math.round(seconds)} s`),
      );
      await cluster.generateIdentity();
      const { link, publisher, rtmpUrl } = await cluster.startPublisher(
        "--identity identity.key --record show.gust",
      );
      cluster.startEncoder(clip, rtmpUrl);
      await openLink(link);
      const waitForCaption = () =>
        waitUntil("the caption of the picture on display", () =>
          page.evaluate((rate) => {
            const { textContent } = document
              .querySelector("gust-player")!
              .shadowRoot!.getElementById("captions")!;
            return (
              textContent === `<b>from ${2 * Math.floor(window.readBarcode().index / rate / 2)} s`
            );
          }, FRAME_RATE),
        );
      await page.locator("#captions-toggle").waitFor();
      assert.ok(await page.locator("#captions").isHidden());
      const [first, last] = await Promise.all(
        ["#pause", "#fullscreen"].map((id) => page.locator(id).boundingBox()),
      );
      assert.equal(first!.y, last!.y, "the buttons fill more than one row");
      await page.tap("#captions-toggle");
      await player.waitForIndex(4 * FRAME_RATE);
      await waitForCaption();
      assert.ok(await page.locator("#captions").isVisible());
      await page.keyboard.press("Home");
      await player.waitForRewind();
      await waitForCaption();
      await publisher.stop("SIGINT");
      await page.reload();
      await page.setInputFiles("[name=file]", path.join(cluster.directory, "show.gust"));
      await player.waitForFrames({ state: "file", count: 1, startMs: 0 });
      await page.evaluate(() => {
        const element = document.querySelector("gust-player")!;
        element.pause();
        element.seekTo(3);
      });
      await waitForCaption();
    },
  );
});

function testOnPhone(name: string, runTest: (fixture: Fixture) => Promise<void>): void {
  testPlayer(name, runTest, "chromium", PHONE);
}

async function waitForSound({ player }: Fixture): Promise<void> {
  const startMs = Date.now();
  // Web Audio does not see the sound of a video element.
  await waitUntil(
    "sound",
    async () => IS_MSE_FORCED || (await player.readRecording()).soundTimes.at(-1)! > startMs,
  );
}
