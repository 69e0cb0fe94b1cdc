import assert from "node:assert/strict";
import { FRAME_RATE } from "./support/cluster";
import { describeSuite, testInBothBrowsers, testPlayer } from "./support/fixture";
import { waitUntil } from "./support/wait";

describeSuite("controls", () => {
  testPlayer("never shows less delay than the verifier measures", async (fixture) => {
    const { cluster, player, openLink } = fixture;
    const { link, encoder } = await cluster.startBroadcast();
    await openLink(link);
    await player.waitForFrames();
    const samples = await player.page.evaluateHandle(() => {
      const samples: [shownMs: number, measuredMs: number][] = [];
      setInterval(() => {
        const { status, shadowRoot } = document.querySelector("gust-player")!;
        const shownMs = parseFloat(shadowRoot!.getElementById("delay")!.textContent) * 1000;
        if (status.state === "live") samples.push([shownMs, status.delayMs!]);
      }, 20);
      return samples;
    });
    await player.waitForFrames();
    encoder.child.kill("SIGSTOP");
    await player.waitForState("stalled");
    const delays = await samples.jsonValue();
    assert.ok(delays.length > 0);
    assert.deepEqual(
      delays.filter(([shownMs, measuredMs]) => shownMs < measuredMs),
      [],
    );
  });

  testInBothBrowsers("keeps its shortcuts after a click on a button", async (fixture) => {
    const { cluster, player, openLink } = fixture;
    const { page } = player;
    const assertPauseKey = async (key: string) => {
      await player.waitForFrames({ count: 1 });
      await page.keyboard.press(key);
      await player.waitForState("paused");
      await page.keyboard.press(key);
    };
    const { link } = await cluster.startBroadcast();
    await openLink(link);
    await page.evaluate(() => (location.hash = ""));
    await player.waitForState("idle");
    await page.fill("[name=link]", link);
    await page.click("form button");
    await assertPauseKey("k");
    await page.click("#mute");
    await assertPauseKey("Space");
    await player.waitForIndex(5 * FRAME_RATE);
    await page.keyboard.press("Home");
    await page.getByText("Back to live").press("Enter");
    await assertPauseKey("k");
  });

  testPlayer("goes live after a slow drag to the end", async ({ cluster, player, openLink }) => {
    await openLink((await cluster.startBroadcast()).link);
    await player.waitForIndex(8 * FRAME_RATE);
    await player.page.keyboard.press("Home");
    await player.waitForRewind();
    const { x, y, width, height } = (await player.page.locator("#timeline").boundingBox())!;
    await player.page.mouse.move(x + width / 2, y + height / 2);
    await player.page.mouse.down();
    await player.waitForFrames({ state: "rewind", count: 5 * FRAME_RATE });
    await player.page.mouse.move(x + width + 20, y + height / 2);
    await player.page.mouse.up();
    assert.equal((await player.readStatus()).isRewound, false);
    await player.waitForFrames();
  });

  testInBothBrowsers("stays paused through a seek", async ({ cluster, player, openLink }) => {
    await openLink((await cluster.startBroadcast()).link);
    await player.waitForIndex(6 * FRAME_RATE);
    await player.page.keyboard.press("k");
    await player.page.keyboard.press("Home");
    await waitUntil("the first picture", async () => (await player.readStatus()).hasMedia);
    assert.equal((await player.readStatus()).state, "paused");
    await player.page.dblclick("#stage");
    if (player.isChromium)
      await waitUntil("full screen", () =>
        player.page.evaluate(() => !!document.fullscreenElement),
      );
    assert.equal((await player.readStatus()).state, "paused");
    await player.page.keyboard.press("k");
    assert.ok((await player.waitForRewind()).target.index < 3 * FRAME_RATE);
  });

  testPlayer("advises a browser user on a wrong link", async ({ cluster, player, openLink }) => {
    await openLink(await cluster.generateIdentity(), "--network network.toml");
    await player.waitForReason("not_live_yet", "Not live yet");
    assert.match(await player.page.innerText("#overlay"), /check the link/);
    await player.page.fill("[name=link]", "https://example.org/");
    await player.page.click("form button");
    await player.waitForReason("invalid_link", "Invalid link");
    assert.doesNotMatch(await player.page.innerText("#overlay"), /shell/);
  });
});
