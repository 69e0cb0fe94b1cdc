import assert from "node:assert/strict";
import { readFileSync, renameSync, writeFileSync } from "node:fs";
import path from "node:path";
import type { Page } from "playwright-core";
import { describeSuite, type Fixture, testInBothBrowsers, testPlayer } from "./support/fixture";
import { serveDirectory } from "./support/site";
import { waitUntil } from "./support/wait";

describeSuite("embedding", () => {
  testInBothBrowsers("fits a fixed size, a flex row and a table", async (fixture) => {
    const { link } = await fixture.cluster.startBroadcast();
    const players = "<gust-player></gust-player>".repeat(2);
    await openEmbed(
      fixture,
      `<gust-player src="${link}" style="width:640px;height:360px"></gust-player>
       <gust-player style="width:320px;height:240px"></gust-player>
       <div style="display:flex">${players}</div><table><tr><td>${players}</table>`,
    );
    await fixture.player.waitForFrames();
    const sizes = await assertControlsFit(fixture.player.page);
    assert.deepEqual(sizes.slice(0, 2), [
      [640, 360],
      [320, 240],
    ]);
    assert.ok(sizes.every(([width]) => width! >= 320));
  });

  testPlayer("starts muted by its attribute, and shows a picture at 320x180", async (fixture) => {
    const { cluster, player } = fixture;
    const { link } = await cluster.startBroadcast();
    await openEmbed(
      fixture,
      `<gust-player muted src="${link}" style="width:320px;height:180px"></gust-player>`,
    );
    const isMuted = await player.page.evaluate(() => document.querySelector("gust-player")!.muted);
    assert.ok(isMuted);
    // The layout follows the element's size from the first paint on, which may follow the load event.
    await player.page.evaluate(() =>
      new Promise(requestAnimationFrame).then(() => new Promise(requestAnimationFrame)),
    );
    const { height } = (await player.page.locator("#stage").boundingBox())!;
    assert.ok(height >= 120, `the picture is ${height} px high`);
    await player.waitForFrames();
    await assertControlsFit(player.page);
  });

  testPlayer("is controlled from a script, and idle without src", async (fixture) => {
    const { cluster, player } = fixture;
    const { link } = await cluster.startBroadcast();
    const runScript = (script: string) =>
      player.page.evaluate(`{ const player = document.querySelector("gust-player"); ${script}; }`);
    const wasm = path.join(
      await openEmbed(fixture, "<gust-player></gust-player>"),
      "gust-player.wasm",
    );
    renameSync(wasm, `${wasm}.absent`);
    await runScript(`player.src = "${link}"`);
    await player.waitForReason("load_failed", "Cannot play");
    renameSync(`${wasm}.absent`, wasm);
    await player.page.getByText("Try again").click();
    await player.waitForFrames();
    // A seek to the timeline's last second means live.
    await waitUntil("a timeline to rewind on", async () => {
      const { timeline } = await player.readStatus();
      return timeline && timeline.last > timeline.first;
    });
    await runScript("player.pause()");
    await player.waitForState("paused");
    await runScript("player.play(); player.seekTo(player.status.timeline.first)");
    await player.waitForFrames({ state: "rewind" });
    await runScript("player.seekTo()");
    await player.waitForFrames();
    await runScript(`player.removeAttribute("src")`);
    assert.equal(await player.page.textContent("#label"), "Idle");
    await player.assertNoPicture();
    player.errors.length = 0;
  });

  testPlayer("fits a phone, has shortcuts and remembers the sound", async (fixture) => {
    const { cluster, player, openLink } = fixture;
    const { page } = player;
    await page.setViewportSize({ width: 844, height: 390 });
    await openLink((await cluster.startBroadcast()).link);
    await player.waitForFrames();
    assert.deepEqual(await assertControlsFit(page), [[844, 390]]);
    await page.keyboard.press("Space");
    await player.waitForState("paused");
    await page.click("#stage");
    await player.waitForState("live");
    await page.keyboard.press("f");
    const readOpacity = () =>
      page.locator("#bars").evaluate((bars) => getComputedStyle(bars).opacity);
    await waitUntil("hidden bars", async () => (await readOpacity()) === "0");
    let pointerX = 10;
    await waitUntil("visible bars", async () => {
      await page.mouse.move(pointerX++, 10);
      return (await readOpacity()) === "1";
    });
    const waitForVolume = (expected: string) =>
      waitUntil(`volume ${expected}`, async () => (await page.inputValue("#volume")) === expected);
    await page.fill("#volume", "0.4");
    await page.fill("#volume", "0");
    await page.reload();
    await waitForVolume("0");
    assert.equal(await page.getAttribute("#mute", "aria-pressed"), "true");
    await page.keyboard.press("m");
    await waitForVolume("0.4");
  });
});

/** Opens a page with `body` under the documented content security policy. Returns its directory. */
async function openEmbed({ cluster, player }: Fixture, body: string): Promise<string> {
  await cluster.runCommand("gust player export --network network.toml --output site");
  const manual = readFileSync(new URL("../../docs/viewers.md", import.meta.url), "utf8");
  const policy = /^script-src .*$/m.exec(manual)![0].replace("wss:", "ws:");
  const directory = path.join(cluster.directory, "site");
  writeFileSync(
    path.join(directory, "embed.html"),
    `<!doctype html><meta http-equiv="Content-Security-Policy" content="${policy}">
     <script type="module" src="gust-player.js"></script>${body}`,
  );
  await player.page.goto(`${await serveDirectory(directory)}embed.html`);
  return directory;
}

/** Asserts that each player contains its picture and controls. Returns the players' sizes. */
async function assertControlsFit(page: Page): Promise<number[][]> {
  const sizes = [];
  for (const player of await page.locator("gust-player").all()) {
    const outer = (await player.boundingBox())!;
    for (const selector of ["#stage", "#pause", "#timeline", "#fullscreen", "#badge"]) {
      const { x, y, width, height } = (await player.locator(selector).boundingBox())!;
      assert.ok(width > 0 && x + width <= outer.x + outer.width + 1, selector);
      assert.ok(height > 0 && y + height <= outer.y + outer.height + 1, selector);
    }
    sizes.push([outer.width, outer.height]);
  }
  return sizes;
}
