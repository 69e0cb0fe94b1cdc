import assert from "node:assert/strict";
import { rm } from "node:fs/promises";
import path from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { type Broadcast, type Cluster, FRAME_RATE } from "./support/cluster";
import { describeSuite, type Fixture, testPlayer } from "./support/fixture";
import { broadcastClips, startReplay } from "./support/show";
import { waitUntil } from "./support/wait";

const REVOKE_COMMAND = "gust key revoke --identity identity.key --network network.toml";

describeSuite("shows", () => {
  testPlayer("gives a new show its own length, and offers the earlier one", async (fixture) => {
    const { cluster, player, openLink } = fixture;
    await broadcastClips(fixture, [{ seconds: 6 }], "--title First");
    const { link, publisher } = await startShow(cluster, "--identity identity.key --title Second");
    await openLink(link);
    await player.waitForFrames({ clipId: 2 });
    const first = Number(await publisher.waitForLog(/(?<=Live from sequence )\d+/));
    assert.equal((await player.readStatus()).timeline!.first, first);

    await player.page.selectOption("#shows", { index: 1 });
    await player.waitForFrames({ clipId: 1, state: "rewind" });
    const { title, timeline } = await player.readStatus();
    assert.ok(title === "First" && timeline!.last < first, JSON.stringify({ title, timeline }));
    await player.waitForFrames({ clipId: 2, state: "rewind" });
    assert.equal(await player.page.textContent("#title"), "Second");
  });

  testPlayer("keeps the title and length of a replay when another show starts", async (fixture) => {
    const { cluster, player } = fixture;
    const { link } = await broadcastClips(fixture, [{ seconds: 20 }], "--title First");
    await cluster.encodeClip({ clipId: 2 });
    await startReplay(fixture, link);
    await player.page.keyboard.press("k");
    const { timeline } = await player.readStatus();
    await startShow(cluster, "--identity identity.key --title Second");
    await player.page.locator("#live").waitFor();
    await player.page.keyboard.press("k");
    await player.waitForFrames({ state: "rewind", count: 3 * FRAME_RATE });
    const status = await player.readStatus();
    assert.deepEqual(
      [status.title, status.timeline!.first, status.timeline!.last],
      ["First", timeline!.first, timeline!.last],
    );
  });

  testPlayer("rewinds across a crash of the publisher", async (fixture) => {
    const { cluster, player, openLink } = fixture;
    await cluster.encodeClip({ clipId: 2 });
    const { link, publisher } = await cluster.startBroadcast({ seconds: 6 });
    await publisher.waitUntilSaved();
    await publisher.stop("SIGKILL");
    await startShow(cluster, "--identity identity.key");
    await openLink(link);
    await player.waitForFrames({ clipId: 2, count: 3 * FRAME_RATE });
    await player.waitForTimelineStart(publisher);
    await player.page.keyboard.press("Home");
    await player.waitForFrames({ clipId: 1, state: "rewind" });
  });

  testPlayer("names the revoked video that a rewind to the start passes", async (fixture) => {
    const { cluster, player, openLink } = fixture;
    const { link, publisher } = await startExportedShow(fixture);
    await publisher.waitForMedia(6);
    await cluster.runCommand(REVOKE_COMMAND);
    await publisher.exited;
    // With this directory, the identity key would state the revoked segments as its own.
    await rm(path.join(cluster.directory, "state"), { recursive: true });
    await startShow(cluster, "--identity identity.key");
    await openLink(link);
    await player.waitForFrames({ clipId: 2, count: 3 * FRAME_RATE });
    await player.waitForTimelineStart(publisher);
    await player.page.keyboard.press("Home");
    await player.waitForFrames({ clipId: 2, state: "rewind" });
    await player.waitForNotice(/^Gap: \d+ s because a key was revoked/);
  });

  testPlayer("ends a replay while most relays are down", async (fixture) => {
    const { cluster, player } = fixture;
    const { link } = await broadcastClips(fixture, [{ seconds: 6 }]);
    for (const relay of cluster.relays.slice(2)) await cluster.killRelay(relay);
    await startReplay(fixture, link);
    await player.waitForIndex(5.5 * FRAME_RATE);
    await player.waitForState("ended", 10_000);
    const { states } = await player.readRecording();
    assert.doesNotMatch(states.map(({ reason }) => reason).join(), /holders_unreachable/);
  });

  testPlayer("stays offline at the end of a killed publisher's replay", async (fixture) => {
    const { cluster, player } = fixture;
    const { link, publisher } = await cluster.startBroadcast({ seconds: 6 });
    await publisher.waitUntilSaved();
    await publisher.stop("SIGKILL");
    await startReplay(fixture, link);
    await player.waitForIndex(5 * FRAME_RATE);
    await player.waitForReason("streamer_offline", "Streamer offline");
    const stateCount = (await player.readRecording()).states.length;
    await sleep(10_000);
    assert.deepEqual((await player.readRecording()).states.slice(stateCount), []);
  });

  testPlayer("says why a revoked show has no replay, and returns to live", async (fixture) => {
    const { cluster, player, openLink } = fixture;
    const { link, publisher } = await startExportedShow(fixture);
    await openLink(link);
    await player.waitForFrames({ count: 3 * FRAME_RATE });
    await cluster.runCommand(REVOKE_COMMAND);
    await publisher.exited;
    await player.waitForState("revoked");
    await player.page.getByRole("button", { name: "Replay" }).click();
    await player.waitForNotice(/^Nothing to replay: .*revoked/);
    await startShow(cluster, "--identity identity.key");
    await player.waitForFrames({ clipId: 2 });
  });

  testPlayer("names a revocation that interrupts a rewind at once", async (fixture) => {
    const { cluster, player, openLink } = fixture;
    await openLink((await startExportedShow(fixture)).link);
    await player.waitForFrames({ count: 6 * FRAME_RATE });
    await player.page.keyboard.press("Home");
    const { unixMs: startMs } = await player.waitForFrames({ state: "rewind" });
    await cluster.runCommand(REVOKE_COMMAND);
    await player.waitForState("revoked");
    await sleep(3000);
    const states = (await player.readRecording()).states.filter(({ unixMs }) => unixMs > startMs);
    assert.deepEqual(
      states.map(({ state }) => state),
      ["revoked"],
    );
  });

  testPlayer("replays the last show that has video, or says that none has", async (fixture) => {
    const { cluster, player, openLink } = fixture;
    const runShow = async (clipFile?: string) => {
      const broadcast = await cluster.startPublisher();
      if (clipFile) cluster.startEncoder(clipFile, broadcast.rtmpUrl);
      await (clipFile ? broadcast.publisher.waitForDisconnects() : sleep(3000));
      await broadcast.publisher.waitForLog(/Registered/);
      await broadcast.publisher.stop("SIGINT");
      return broadcast.link;
    };
    await cluster.generateIdentity();
    await openLink(await runShow());
    await player.page.getByRole("button", { name: "Replay" }).click();
    await player.waitForNotice(/^Nothing to replay/);
    await player.waitForState("ended");
    assert.ok(await player.page.locator("#replay").isHidden());
    await runShow(await cluster.encodeClip({ seconds: 6 }));
    await runShow();
    await player.page.reload();
    await player.page.getByRole("button", { name: "Replay" }).click();
    await waitUntil("a frame", () => player.readLastFrame());
    assert.ok((await player.waitForRewind()).target.index < FRAME_RATE);
  });
});

/** Streams clip 2 with a new run of the publisher. */
async function startShow(cluster: Cluster, options: string): Promise<Broadcast> {
  const clipFile = await cluster.encodeClip({ clipId: 2 });
  const broadcast = await cluster.startPublisher(options);
  cluster.startEncoder(clipFile, broadcast.rtmpUrl);
  return broadcast;
}

/** Streams clip 1 with an exported key. */
async function startExportedShow({ cluster }: Fixture): Promise<Broadcast> {
  await cluster.generateIdentity();
  await cluster.runCommand(
    "gust key delegate --identity identity.key --valid-for 1h --output session.key",
  );
  const [clipFile] = await Promise.all([cluster.encodeClip(), cluster.encodeClip({ clipId: 2 })]);
  const broadcast = await cluster.startPublisher("--session-key session.key");
  cluster.startEncoder(clipFile, broadcast.rtmpUrl);
  await broadcast.publisher.waitForMedia(0);
  return broadcast;
}
