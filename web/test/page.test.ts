import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import path from "node:path";
import type { Page } from "playwright-core";
import { addCaptions } from "./support/captions";
import { FRAME_RATE } from "./support/cluster";
import { describeSuite, type Fixture, IS_MSE_FORCED, testPlayer } from "./support/fixture";
import { BLOCK_SOUND_SCRIPT } from "./support/player-page";
import { waitUntil } from "./support/wait";

describeSuite("page", () => {
  testPlayer("takes pasted links, clicks and keys", async (fixture) => {
    const { cluster, player } = fixture;
    const { page } = player;
    const pasteLink = async (text: string) => {
      await page.evaluate(() => (location.hash = ""));
      await player.waitForState("idle");
      await page.fill("[name=link]", text);
      await page.press("[name=link]", "Enter");
    };
    const { link, publisher } = await cluster.startBroadcast();
    const serverUrl = await cluster.servePlayer(link);
    await page.addInitScript(BLOCK_SOUND_SCRIPT);
    await page.goto(new URL("index.html", serverUrl).href);
    await pasteLink(serverUrl);
    await page.waitForURL(/#gust:/);
    await page.locator("#unmute").waitFor();
    await player.waitForFrames({ count: 1 });
    await page.dblclick("#stage");
    await waitUntil("full screen", () => page.evaluate(() => !!document.fullscreenElement));
    assert.notEqual((await player.readStatus()).state, "paused");
    await page.evaluate(() => document.exitFullscreen());

    await player.waitForIndex(5 * FRAME_RATE);
    await page.click("h1");
    await page.keyboard.press("k");
    await player.waitForState("paused");
    const { gapCount } = await player.readStatus();
    const { index } = await page.evaluate(() => window.readBarcode());
    await page.click("#pip");
    await page.locator("video:picture-in-picture").waitFor();
    await waitUntil("the paused picture", async () => {
      const picture = await page.evaluate(() => window.readBarcode());
      return picture.clipId === 1 && Math.abs(picture.index - index) < FRAME_RATE;
    });
    await page.keyboard.press("k");
    await player.waitForFrames({ count: 1, state: IS_MSE_FORCED ? "live" : "rewind" });
    if (!IS_MSE_FORCED) assert.equal((await player.readStatus()).gapCount, gapCount);
    await page.evaluate(() => document.exitPictureInPicture());

    const first = Number(await publisher.waitForLog(/(?<=Live from sequence )\d+/));
    const channel = /did:key:\w+/.exec(link)![0];
    await pasteLink(`“https://example.org/?channel=${channel}&t=${first}#${link}&t=${first}”`);
    await player.waitForState("rewind");
    await page.click("#live");
    await page.waitForURL(({ hash }) => hash.startsWith("#gust:") && !hash.includes("&t="));

    await pasteLink(`${link}&t=${first - 86_400}`);
    await waitUntil("the records", async () => (await player.readStatus()).hasShowRecords);
    // The page's own timer is shorter, so it runs first however slow the machine is.
    await page.evaluate(() => new Promise((resolve) => setTimeout(resolve, 200)));
    assert.match(await page.innerText("main > p"), /no longer have the moment/);
  });

  testPlayer(
    "keeps each show's title and length, and the controls, on a phone",
    async (fixture) => {
      const { cluster, player, openLink } = fixture;
      const { page } = player;
      const startShow = async (clip: string, title: string) => {
        const broadcast = await cluster.startPublisher(`--identity identity.key --title ${title}`);
        cluster.startEncoder(clip, broadcast.rtmpUrl);
        return broadcast;
      };
      const runScript = (script: string) =>
        page.evaluate(`{ const player = document.querySelector("gust-player"); ${script}; }`);
      const clips = await Promise.all([1, 2].map((clipId) => cluster.encodeClip({ clipId })));
      const file = path.join(cluster.directory, clips[0]!);
      writeFileSync(
        file,
        addCaptions(readFileSync(file), () => "caption"),
      );
      await cluster.generateIdentity();
      const first = await startShow(clips[0]!, "Show");
      await page.setViewportSize({ width: 480, height: 270 });
      await openLink(first.link);
      await player.waitForFrames();
      await page.keyboard.press("c");
      await assertHiddenControlsIgnoreTap(fixture);
      await player.waitForIndex(8 * FRAME_RATE);
      await page.keyboard.press("k");
      await cluster.runCommand(
        "gust profile --network network.toml --identity identity.key --title Renamed",
      );
      await waitUntil(
        "the title",
        async () => (await player.readStatus()).shows![0]!.title === "Renamed",
      );
      assert.equal((await player.readStatus()).title, "Show");
      await page.keyboard.press("Home");
      assert.equal((await player.readStatus()).title, "Renamed");
      await runScript("player.seekTo(player.status.timeline.first + 4)");

      await first.publisher.stop("SIGINT");
      const last = Number(await first.publisher.waitForLog(/(?<=Saved through sequence )\d+/));
      const second = await startShow(clips[1]!, "Show");
      await waitUntil("two shows", async () => {
        const { shows } = await player.readStatus();
        const summary = shows!.map(({ title }) => title).join();
        return summary === "Renamed,Show" && shows![0]!.last === last;
      });
      for (const [width, height] of [
        [844, 390],
        [800, 360],
        [480, 270],
      ] as const) {
        await page.setViewportSize({ width, height });
        await waitUntil(`a timeline at ${width}x${height}`, async () => {
          const box = (await page.locator("#timeline").boundingBox())!;
          return box.width > width / 2;
        });
      }
      await waitUntil("captions above the controls", () => isAbove(page, "#captions", "#controls"));
      await second.publisher.waitForMedia(4);
      await page.keyboard.press("End");
      await waitUntil("the end of the first show", async () => {
        const { hasMedia, state, timeline } = await player.readStatus();
        return (
          hasMedia && state === "paused" && timeline!.last === last && timeline!.current > last - 3
        );
      });

      await second.publisher.stop("SIGINT");
      await waitUntil("the end marker", async () => !(await player.readStatus()).isRewound);
      await runScript("player.seekTo(player.status.shows[1].last - 3); player.play()");
      await player.waitForFrames({ clipId: 2, state: "rewind", count: 1 });
      await player.waitForState("ended");
      const endMs = Date.now();
      await startShow(clips[0]!, "Show");
      const { element } = await player.waitForFrames();
      assert.equal(element, IS_MSE_FORCED ? "video" : "canvas");
      const { notices } = await player.readRecording();
      const gaps = notices.filter(
        ({ unixMs, text }) => unixMs > endMs && text.includes("broadcasts"),
      );
      assert.equal(gaps.length, 1);
    },
    "chromium",
    { hasTouch: true },
  );
});

async function assertHiddenControlsIgnoreTap({ player }: Fixture): Promise<void> {
  const { page } = player;
  const readOpacity = () =>
    page.locator("#controls").evaluate((controls) => getComputedStyle(controls).opacity);
  const { x, y } = (await page.locator("#mute").boundingBox())!;
  // A stall shows the controls again, so the page records whether the tap found them hidden.
  await page.evaluate(`addEventListener("pointerdown", () => {
    const { shadowRoot } = document.querySelector("gust-player");
    window.tap = { wasHidden: !!shadowRoot.querySelector(".inactive"), muted: shadowRoot.host.muted };
  }, true)`);
  await waitUntil("a tap on hidden controls", async () => {
    if ((await readOpacity()) !== "0") return false;
    await page.touchscreen.tap(x + 20, y + 20);
    return page.evaluate<boolean>("tap.wasHidden");
  });
  await waitUntil("visible controls", async () => (await readOpacity()) !== "0");
  assert.ok(await page.evaluate(`document.querySelector("gust-player").muted === tap.muted`));
  assert.notEqual((await player.readStatus()).state, "paused");
}

async function isAbove(page: Page, upper: string, lower: string): Promise<boolean> {
  const [a, b] = await Promise.all([upper, lower].map((id) => page.locator(id).boundingBox()));
  return !!a && !!b && a.y + a.height <= b.y;
}
