import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import path from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { isDeepStrictEqual } from "node:util";
import { type BackgroundProcess, type Broadcast, FRAME_RATE } from "./support/cluster";
import { describeSuite, type Fixture, testInBothBrowsers, testPlayer } from "./support/fixture";
import { exportSecureSite } from "./support/site";
import { waitUntil } from "./support/wait";

const SHOW_SECONDS = 6;

describeSuite("replay", () => {
  testInBothBrowsers("opens an ended show with its timeline and a replay", async (fixture) => {
    const { link, publisher } = await broadcastShow(fixture);
    await fixture.openLink(link);
    await assertReplay(fixture, publisher);
  });

  testPlayer("replays video that waited for the start of the broadcast", async (fixture) => {
    const { cluster } = fixture;
    await cluster.generateIdentity();
    const clip = await cluster.encodeClip({ seconds: 2 * SHOW_SECONDS });
    // The publisher waits for the relays, and keeps its input meanwhile.
    const signalRelays = (signal: string) =>
      cluster.relays.forEach(({ pid }) => process.kill(pid, signal));
    signalRelays("SIGSTOP");
    const { link, publisher, rtmpUrl } = await cluster.spawnPublisher();
    cluster.startEncoder(clip, rtmpUrl);
    await publisher.waitForLog(/encoder connected/);
    await sleep(2000);
    assert.doesNotMatch(publisher.log, /Live from/);
    signalRelays("SIGCONT");
    await publisher.waitForLog(/Live from/);
    await publisher.waitForDisconnects();
    await publisher.stop("SIGINT");
    await fixture.openLink(link);
    await fixture.player.page.getByRole("button", { name: "Replay" }).click();
    const { target } = await fixture.player.waitForRewind();
    assert.ok(target.index < FRAME_RATE, `the replay starts at frame ${target.index}`);
  });

  testPlayer("plays and replays over https and wss", async (fixture) => {
    const { cluster, player } = fixture;
    const site = await exportSecureSite(cluster);
    const schemes = new Set<string>();
    player.page.on("websocket", (socket) =>
      socket.once("framereceived", () => schemes.add(new URL(socket.url()).protocol)),
    );
    const { link, publisher } = await cluster.startBroadcast();
    await player.page.goto(`${site}#${link}`);
    await player.waitForFrames({ count: SHOW_SECONDS * FRAME_RATE });
    await publisher.stop("SIGINT");
    await player.waitForState("ended");
    await player.page.reload();
    await assertReplay(fixture, publisher);
    assert.deepEqual([...schemes], ["wss:"]);
  });

  for (const fault of ["encoder", "publisher"])
    testInBothBrowsers(`rewinds across an outage of the ${fault}`, async (fixture) => {
      const { cluster, player, openLink } = fixture;
      const secondClip = await cluster.encodeClip({ clipId: 2 });
      const broadcast = await cluster.startBroadcast({ seconds: SHOW_SECONDS, options: "-g 250" });
      await broadcast.publisher.waitForDisconnects();
      if (fault === "publisher") await broadcast.publisher.stop("SIGINT");
      await sleep(15_000);
      const outageSeconds = Date.now() / 1000 - 5;
      const { rtmpUrl } = fault === "publisher" ? await cluster.startPublisher() : broadcast;
      cluster.startEncoder(secondClip, rtmpUrl);
      await openLink(broadcast.link);
      await player.waitForFrames({ clipId: 2 });
      const startMs = Date.now();
      await player.page.evaluate(
        (seconds) => document.querySelector("gust-player")!.seekTo(seconds),
        outageSeconds,
      );
      const before = await player.waitForFrames({ clipId: 1, state: "rewind", startMs });
      await player.waitForFrames({ clipId: 2, state: "rewind", startMs: before.unixMs });
      const { notices } = await player.readRecording();
      const texts = notices.filter(({ unixMs }) => unixMs > before.unixMs).map(({ text }) => text);
      assert.equal(texts.length, 1, texts.join());
      assert.ok(Number(/^Gap: (\d+) s/.exec(texts[0]!)?.[1]) >= 14, texts[0]);
      assert.match(await player.page.innerText("#gaps"), /\d gap/);
    });

  testPlayer(
    "rewinds 10 s between distant keyframes, and stalls with the encoder",
    async (fixture) => {
      const { cluster, player, openLink } = fixture;
      const { link, encoder } = await cluster.startBroadcast({ options: "-g 250" });
      await openLink(link);
      await player.waitForFrames({ count: 13 * FRAME_RATE });
      await player.page.locator("#timeline").press("ArrowLeft");
      const { origin, target } = await player.waitForRewind();
      const seconds = (origin!.index - target.index) / FRAME_RATE;
      assert.ok(seconds > 9 && seconds < 13, `rewound ${seconds} s`);
      const position = await player.page.getAttribute("#timeline", "aria-valuetext");
      assert.match(position!, /^\d:\d\d of \d:\d\d$/);
      await encoder.stop("SIGKILL");
      await player.waitForState("stalled");
    },
  );

  testInBothBrowsers("verifies a recording and an exported clip", async (fixture) => {
    const { cluster, player, openLink } = fixture;
    const { link } = await broadcastShow(fixture);
    await openLink(link);
    await player.waitForState("ended");
    const { first, last } = (await player.readStatus()).timeline!;
    await cluster.runCommand(`gust fetch ${link} --from ${first} --to ${last} --output show.gust`);
    await cluster.runCommand(`gust export show.gust --channel ${link} --output show.mp4`);
    await player.page.evaluate(() => (location.hash = ""));
    await player.waitForState("idle");
    for (const name of ["show.gust", "show.mp4"]) {
      const file = path.join(cluster.directory, name);
      const startMs = Date.now();
      await player.page.setInputFiles("[name=file]", file);
      await player.waitForState("file");
      await player.page.evaluate(() =>
        Object.assign(document.querySelector("gust-player")!, { muted: true }).play(),
      );
      await player.waitForFrames({ state: "file", startMs });
      assert.ok(link.includes((await player.page.textContent("#channel"))!));
      const content = readFileSync(file);
      content[content.length >> 1]! ^= 1;
      writeFileSync(`${file}.altered`, content);
      await player.page.setInputFiles("[name=file]", `${file}.altered`);
      await player.waitForReason("invalid_file", "Not verified");
      await player.assertNoPicture();
    }
  });
});

async function broadcastShow({ cluster }: Fixture): Promise<Broadcast> {
  const broadcast = await cluster.startBroadcast({ seconds: SHOW_SECONDS });
  await broadcast.publisher.waitForDisconnects();
  await broadcast.publisher.stop("SIGINT");
  return broadcast;
}

async function assertReplay({ player }: Fixture, publisher: BackgroundProcess): Promise<void> {
  await player.waitForState("ended");
  const { first, last } = (await player.readStatus()).timeline!;
  // Video that waited for the broadcast to start shares a sequence, so sequences do not count its seconds.
  assert.equal(first, Number(await publisher.waitForLog(/(?<=Live from sequence )\d+/)));
  assert.equal(last, Number(await publisher.waitForLog(/(?<=Saved through sequence )\d+/)));
  await player.page.getByRole("button", { name: "Replay" }).click();
  assert.ok((await player.waitForRewind()).target.index < FRAME_RATE);
  assert.ok(await player.page.locator("#live").isHidden());
  await player.waitForIndex((SHOW_SECONDS - 0.5) * FRAME_RATE);
  await player.waitForState("ended");
  await player.page.evaluate(
    (end) => document.querySelector("gust-player")!.seekTo(end + 60),
    last,
  );
  await waitUntil("the end of the timeline", async () => {
    const { state, timeline } = await player.readStatus();
    return state === "ended" && isDeepStrictEqual(timeline, { first, current: last, last });
  });
}
