import assert from "node:assert/strict";
import { describeSuite, testPlayer } from "./support/fixture";

const TITLE = "<img/src=x/onerror=alert(1)>";

describeSuite("directory", () => {
  testPlayer("verifies a channel, plays it in place and links to a moment", async (fixture) => {
    const { cluster, player } = fixture;
    const { page } = player;
    await cluster.generateIdentity();
    const [{ rtmpUrl }, clipFile] = await Promise.all([
      cluster.startPublisher(
        `--identity identity.key --listed --name Gunnvor --category Games --title ${TITLE}`,
      ),
      cluster.encodeClip(),
    ]);
    cluster.startEncoder(clipFile, rtmpUrl);
    const url = await cluster
      .spawnProcess("gust directory serve --network network.toml --listen 127.0.0.1:0")
      .waitForLog(/http:\S+(?=\s)/);
    await page.setViewportSize({ width: 360, height: 740 });
    await page.goto(url);
    await page.locator(".grid .name", { hasText: "Gunnvor" }).waitFor();
    await page.locator(".grid img").waitFor();
    assert.equal(await page.textContent(".grid .title"), TITLE);

    await page.click(".grid a");
    await player.waitForFrames({ clipId: 1 });
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 360);
    await page.context().grantPermissions(["clipboard-read", "clipboard-write"]);
    await page.click("[name=moment]");
    await page.getByText("Link copied").waitFor();
    const momentUrl = new URL(await page.evaluate(() => navigator.clipboard.readText()));
    const { timeline } = await player.readStatus();
    const moment = Number(momentUrl.searchParams.get("t"));
    assert.ok(timeline!.first <= moment && moment <= timeline!.last + 1, momentUrl.href);
    await page.waitForFunction(
      (seconds) => document.querySelector("gust-player")!.status.timeline!.last > seconds + 4,
      moment,
    );
    await page.goto(momentUrl.href);
    await player.waitForFrames({ clipId: 1, state: "rewind" });

    const link = await page.evaluate(() => document.querySelector("gust-player")!.currentSrc);
    await page.goto(`${url}#${link}&t=${moment}`);
    await page.waitForURL(/index\.html#/);
    await player.waitForFrames({ clipId: 1, state: "rewind" });
    await page.click("[name=moment]");
    await page.getByText("Link copied").waitFor();
    assert.match(await page.evaluate(() => navigator.clipboard.readText()), /#gust:\S+&t=\d+$/);

    await page.route("**/api/channels?*", async (route) => {
      const body = (await (await route.fetch()).json()) as { channels: { records: string }[] };
      for (const entry of body.channels)
        entry.records = btoa(atob(entry.records).replace("Games", "Scams"));
      await route.fulfill({ json: { ...body, is_confirmed: false } });
    });
    await page.goto(url);
    await page.getByText("1 hidden: verification failed").waitFor();
    await page.getByText("channels may be missing").waitFor();
    assert.equal(await page.locator(".grid li").count(), 0);
    await page.unrouteAll({ behavior: "ignoreErrors" });
  });
});
