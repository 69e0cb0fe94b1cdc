import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import path from "node:path";
import { describeSuite, testInBothBrowsers, testPlayer } from "./support/fixture";
import { startSlowLink } from "./support/proxy";
import { waitUntil } from "./support/wait";

describeSuite("reasons for no video", () => {
  testInBothBrowsers("follows a channel from its creation to its retirement", async (fixture) => {
    const { cluster, player, openLink } = fixture;
    const channel = await cluster.generateIdentity();
    const clip = await cluster.encodeClip();
    await openLink(channel, "--network network.toml");
    await player.waitForReason("not_live_yet", "Not live yet");
    const { publisher, rtmpUrl } = await cluster.startPublisher();
    await player.waitForReason("encoder_stopped", "No video");
    cluster.startEncoder(clip, rtmpUrl);
    await player.waitForFrames();
    await publisher.stop("SIGKILL");
    await player.waitForReason("streamer_offline", "Streamer offline");
    const revocation = "gust key revoke --identity identity.key --network network.toml";
    await cluster.runCommand(revocation);
    await player.page.reload();
    await player.waitForState("revoked");
    await cluster.runCommand(`${revocation} --retire-channel`);
    await player.waitForReason("retired", "Channel retired");
  });

  testPlayer("clears the error when the relays return", async ({ cluster, player, openLink }) => {
    await openLink(await cluster.generateIdentity(), "--network network.toml");
    await player.waitForReason("not_live_yet", "Not live yet");
    for (const relay of cluster.relays) await cluster.killRelay(relay);
    await player.waitForReason("unreachable", "No connection");
    for (const relay of cluster.relays) await cluster.restartRelay(relay);
    await player.waitForReason("not_live_yet", "Not live yet");
  });

  testPlayer("names a connection that is too slow", async ({ cluster, player, openLink }) => {
    const options = "-b:v 3M -maxrate 3M -bufsize 3M -x264-params nal-hrd=cbr";
    const { link } = await cluster.startBroadcast({ options });
    const slowLink = await startSlowLink(cluster, 1e6);
    slowLink.setLimited(true);
    await openLink(link, `--only-relay ${slowLink.url}`);
    await player.waitForReason("slow_connection", "Connection too slow");
  });

  testPlayer("names relays that are full, and plays once they are not", async (fixture) => {
    const { cluster, player, openLink } = fixture;
    await cluster.configureRelays("limits", () => "bandwidth_mbit = 1");
    const options = "-b:v 3M -maxrate 3M -bufsize 3M -x264-params nal-hrd=cbr";
    await openLink((await cluster.startBroadcast({ options })).link);
    await player.waitForReason("relays_busy", "Relays busy");
    for (const { config } of cluster.relays) {
      const file = path.resolve(cluster.directory, config);
      writeFileSync(file, readFileSync(file, "utf8").replace("bandwidth_mbit = 1\n", ""));
    }
    for (const relay of cluster.relays) await cluster.restartRelay(relay);
    await player.waitForFrames();
  });

  testPlayer(
    "waits for a keyframe if the last one has left the relays' memory",
    async (fixture) => {
      const { cluster, player, openLink } = fixture;
      const secondClip = await cluster.encodeClip({ clipId: 2 });
      const { link, rtmpUrl, publisher } = await cluster.startBroadcast({ options: "-g 9999" });
      await publisher.waitForMedia(35);
      await openLink(link);
      await player.waitForReason("awaiting_keyframe", "Waiting for a picture");
      cluster.startEncoder(secondClip, rtmpUrl);
      await player.waitForFrames({ clipId: 2 });
    },
  );

  testPlayer("blames neither the link nor the relays for a stalled encoder", async (fixture) => {
    const { cluster, player, openLink } = fixture;
    const { link, encoder } = await cluster.startBroadcast();
    await openLink(link);
    await player.waitForFrames();
    encoder.child.kill("SIGSTOP");
    await player.waitForReason("encoder_stopped", "No video");
    const reasons = await player.page.evaluateHandle(() => {
      const [element, reasons] = [document.querySelector("gust-player")!, [] as string[]];
      element.addEventListener("statechange", () => reasons.push(element.status.reason ?? ""));
      return reasons;
    });
    encoder.child.kill("SIGCONT");
    await player.waitForFrames();
    assert.doesNotMatch((await reasons.jsonValue()).join(), /slow_connection|relays_busy|delayed/);
  });

  testPlayer("names a denied channel", async ({ cluster, player, openLink }) => {
    const channel = await cluster.generateIdentity();
    await cluster.runCommand(
      `gust network deny ${channel} --authority cluster-authority.key --network network.toml`,
    );
    await openLink(channel, "--network network.toml");
    await player.waitForReason("not_admitted", "Channel not admitted");
  });

  testPlayer("removes the picture and title at a denial", async ({ cluster, player, openLink }) => {
    const channel = await cluster.generateIdentity();
    const options = "--identity identity.key --title Show";
    const { link, rtmpUrl, publisher } = await cluster.startPublisher(options);
    cluster.startEncoder(await cluster.encodeClip(), rtmpUrl);
    await openLink(link);
    await player.waitForFrames();
    await player.page.getByText("Show", { exact: true }).waitFor();
    const deny = `gust network deny ${channel} --authority cluster-authority.key --network network.toml`;
    await cluster.runCommand(deny);
    await player.waitForReason("not_admitted", "Channel not admitted");
    assert.equal(await player.page.textContent("#title"), "");
    const hasPicture = (video: HTMLVideoElement) => video.readyState >= video.HAVE_CURRENT_DATA;
    assert.equal(await player.page.locator("video").evaluate(hasPicture), false);
    assert.ok(await player.page.locator("#picture").isHidden());
    await publisher.stop("SIGKILL");
    await cluster.runCommand(`${deny} --undo`);
    const restarted = await cluster.startPublisher(options);
    cluster.startEncoder(await cluster.encodeClip({ clipId: 2 }), restarted.rtmpUrl);
    await player.waitForFrames({ clipId: 2 });
  });

  testPlayer("fits a relay's status page on a phone", async ({ cluster, player }) => {
    await cluster.startBroadcast();
    await player.page.setViewportSize({ width: 360, height: 640 });
    await player.page.goto(`http://${cluster.relays[0]!.admin_address}/`);
    const cell = player.page.locator("td").last();
    await cell.waitFor();
    const box = await waitUntil("a channel's row", () => cell.boundingBox());
    assert.ok(box.x + box.width <= 360, JSON.stringify(box));
  });

  testPlayer("names a wrong clock", async ({ cluster, player, openLink }) => {
    await player.page.addInitScript(
      `{ const { now } = Date; Date.now = () => now() + 86_400_000; }`,
    );
    await openLink((await cluster.startBroadcast()).link);
    await player.waitForReason("wrong_clock", "Wrong clock");
  });

  testPlayer("names a stream that is not video", async ({ cluster, player, openLink }) => {
    const channel = await cluster.generateIdentity();
    cluster.spawnProcess(
      "gust publish --network network.toml --identity identity.key --state-directory state --synthetic",
    );
    await openLink(channel, "--network network.toml");
    await player.waitForReason("not_video", "Not browser video");
  });

  testPlayer("plays video whose sound it cannot decode, and names such video", async (fixture) => {
    const { cluster, player, openLink } = fixture;
    await openLink((await cluster.startBroadcast({ options: "-profile:a aac_main" })).link);
    await player.waitForNotice(/cannot decode the stream's sound/);
    await player.waitForFrames();
    await player.page.evaluate("MediaSource.isTypeSupported = () => false");
    await player.waitForReason("unsupported_codec", "Cannot play");
  });

  testInBothBrowsers("lets the user correct a bad link", async ({ cluster, player, openLink }) => {
    const { link } = await cluster.startBroadcast();
    await openLink(link);
    const submitLink = async (text: string) => {
      await player.page.fill("[name=link]", text);
      await player.page.click("form button");
    };
    await player.page.evaluate(() => (location.hash += "&relay=<b>invalid</b>"));
    await player.waitForReason("invalid_link", "Invalid link");
    assert.match(await player.page.innerText("#overlay-cause"), /"<b>invalid<\/b>"/);
    for (const text of [link.slice(0, 40), link.split("?")[0]!, "hello"]) {
      await submitLink(text);
      await player.waitForReason("invalid_link", "Invalid link");
      assert.doesNotMatch(await player.page.innerText("#overlay"), /shell/);
    }
    for (const text of [`'${link}'`, encodeURIComponent(link), `https://example.org/#${link}`]) {
      await submitLink(text);
      await player.waitForFrames();
      await player.page.evaluate(() => (location.hash = ""));
    }
  });
});
