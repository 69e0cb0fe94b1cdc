import assert from "node:assert/strict";
import { once } from "node:events";
import { request } from "node:http";
import { createServer } from "node:https";
import type { AddressInfo } from "node:net";
import type { Cluster } from "./support/cluster";
import { describeSuite, testPlayer } from "./support/fixture";
import { secureRelays } from "./support/site";
import { waitForText } from "./support/wait";

const TITLE = "<img/src=x/onerror=alert(1)>";

function serveFrontPage(cluster: Cluster): Promise<string> {
  return cluster
    .spawnProcess("gust directory serve --network network.toml --listen 127.0.0.1:0")
    .waitForLog(/http:\S+(?=\s)/);
}

/** Publishes a listed show under `name`, and returns once it has media. */
async function startListedShow(cluster: Cluster, name: string) {
  const [broadcast, clipFile] = await Promise.all([
    cluster.startPublisher(`--identity identity.key --listed --name ${name}`),
    cluster.encodeClip(),
  ]);
  cluster.startEncoder(clipFile, broadcast.rtmpUrl);
  await broadcast.publisher.waitForMedia(0);
  return broadcast.publisher;
}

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
    const url = await serveFrontPage(cluster);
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

  testPlayer("keeps its cards through failures, and names each cause", async (fixture) => {
    const { cluster } = fixture;
    const { page } = fixture.player;
    const channel = await cluster.generateIdentity();
    await startListedShow(cluster, "🇳🇴Café");
    const url = await serveFrontPage(cluster);
    const badge = page.locator(".grid .badge");
    await page.goto(`${url}?channel=`);
    await badge.waitFor();
    assert.ok(await page.isHidden("#watch"));
    assert.equal(await page.textContent(".grid .avatar"), "🇳🇴");
    for (const search of ["CAFE", await page.textContent(".grid .identity")]) {
      await page.goto(`${url}?search=${search}`);
      await waitForText(page, ".summary", /^1 channel$/);
    }
    await page.goto(`${url}?search=${"a".repeat(101)}&channel=${channel.slice(0, -1)}`);
    await waitForText(page, ".message", /more than 100 characters/);
    await waitForText(page, ".notice.failed", /invalid channel/);

    // The first answer takes longer than the time between two polls, and no later one comes.
    let requestCount = 0;
    await page.route("**/api/channels?*", (route) => {
      if (++requestCount === 1)
        setTimeout(() => void route.continue().catch(() => undefined), 6000);
    });
    await page.goto(url);
    await badge.waitFor();
    await waitForText(page, ".summary", /The directory cannot be reached/);
    assert.equal(await page.locator(".grid li").count(), 1);
    assert.ok(await badge.isHidden());
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await badge.waitFor();

    await Promise.all(cluster.relays.map((relay) => cluster.killRelay(relay)));
    await waitForText(page, ".summary", /Cannot reach the network/);
    assert.ok(await badge.isHidden());
  });

  testPlayer(
    "works behind TLS at a path, copies a share link and leaves a replay",
    async ({ cluster, player }) => {
      const { page } = player;
      await cluster.generateIdentity();
      const tls = await secureRelays(cluster);
      const earlier = await startListedShow(cluster, "Gunnvor");
      await earlier.waitForMedia(20);
      await earlier.stop("SIGINT");
      await startListedShow(cluster, "Gunnvor");
      const origin = await serveFrontPage(cluster);
      const proxy = createServer(tls, (incoming, outgoing) => {
        const upstream = request(origin + incoming.url!.replace("/live/", ""), (response) =>
          response.pipe(outgoing.writeHead(response.statusCode!, response.headers)),
        );
        upstream.on("error", () => outgoing.destroy()).end();
      });
      await once(proxy.listen(0, "127.0.0.1").unref(), "listening");
      await page.goto(`https://127.0.0.1:${(proxy.address() as AddressInfo).port}/live/`);
      await page.click(".grid a");
      await player.waitForState("live");
      await waitForText(page, ".figures", /^Up to \d+ viewers/);

      await page.context().grantPermissions(["clipboard-read", "clipboard-write"]);
      await page.click("[name=share]");
      await page.getByText("Link copied").waitFor();
      const link = await page.evaluate(() => navigator.clipboard.readText());
      assert.match(await cluster.runCommand(`gust status ${link}`), /^state: live/);
      await page.goto("about:blank");
      await page.goto(link);

      await page.locator(".shows button").nth(1).click();
      await player.waitForState("rewind");
      await waitForText(page, ".figures", /^$/);
      await page.click("h1");
      await page.keyboard.press("k");
      await player.waitForState("paused");
      await page.click(".grid a");
      // The replay would reach the live show only after 20 s.
      await player.waitForState("live", 10_000);
    },
    "chromium",
    { ignoreHTTPSErrors: true },
  );
});
