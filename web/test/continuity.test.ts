import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { FRAME_RATE } from "./support/cluster";
import { describeSuite, type Fixture, testInBothBrowsers, testPlayer } from "./support/fixture";
import { DelayProxy } from "./support/proxy";
import { assertNoSkip, broadcastClips, startReplay } from "./support/show";
import { waitUntil } from "./support/wait";

/** Exceeds what the player and the verifier together read ahead. */
const LONG_SHOW_SECONDS = 45;
/** How long an outage lasts once playback has stalled. It exceeds every timeout of a fetch. */
const STALL_DURATION_MS = 20_000;
const REVOKE_COMMAND = "gust key revoke --identity identity.key --network network.toml";

describeSuite("continuity", () => {
  testPlayer("resumes a replay after every relay has restarted", async (fixture) => {
    const { cluster } = fixture;
    const { link } = await broadcastClips(fixture, [{ seconds: LONG_SHOW_SECONDS }]);
    await startReplay(fixture, link);
    // By then, a player whose read-ahead grows has the whole show.
    await fixture.player.waitForIndex(4 * FRAME_RATE);
    for (const relay of cluster.relays) await cluster.killRelay(relay);
    const stallIndex = await waitThroughStall(fixture);
    for (const relay of cluster.relays) await cluster.restartRelay(relay);
    await fixture.player.waitForIndex(stallIndex + 2 * FRAME_RATE);
    await assertNoSkip(fixture);
  });

  testPlayer("resumes a replay after its own network was cut", async (fixture) => {
    const proxy = new DelayProxy(fixture.cluster.relays[0]!.browser_url);
    const { link } = await broadcastClips(fixture, [{ seconds: LONG_SHOW_SECONDS }]);
    await startReplay(fixture, link, `--only-relay ${await proxy.listen()}`);
    proxy.setOffline(true);
    const stallIndex = await waitThroughStall(fixture);
    proxy.setOffline(false);
    await fixture.player.waitForIndex(stallIndex + 2 * FRAME_RATE);
    await assertNoSkip(fixture);
  });

  testPlayer("keeps the position of a rewind while every relay is paused", async (fixture) => {
    const signalRelays = (signal: string) =>
      fixture.cluster.relays.forEach(({ pid }) => process.kill(pid, signal));
    const startMs = await rewindToStart(fixture, LONG_SHOW_SECONDS);
    signalRelays("SIGSTOP");
    const stallIndex = await waitThroughStall(fixture).finally(() => signalRelays("SIGCONT"));
    await fixture.player.waitForIndex(stallIndex + 2 * FRAME_RATE);
    await assertNoSkip(fixture, startMs);
  });

  testPlayer("resumes a replay that was paused near the live edge", async (fixture) => {
    const { cluster, player, openLink } = fixture;
    await openLink((await cluster.startBroadcast()).link);
    await player.waitForFrames({ count: 5 * FRAME_RATE });
    await player.page.evaluate(() => {
      const element = document.querySelector("gust-player")!;
      element.seekTo(element.status.timeline!.current - 1);
    });
    const { index, unixMs } = await player.waitForFrames({
      state: "rewind",
      count: 6 * FRAME_RATE,
    });
    await player.page.keyboard.press("k");
    await player.waitForState("paused");
    await sleep(30_000);
    await player.page.keyboard.press("k");
    await player.waitForIndex(index + 20 * FRAME_RATE);
    await assertNoSkip(fixture, unixMs);
  });

  // The read-ahead of the shorter rewind holds video that is not yet vouched for.
  for (const seconds of [8, 30])
    testPlayer(`plays on ${seconds} s behind a revocation`, async (fixture) => {
      const { cluster, player } = fixture;
      const startMs = await rewindToStart(fixture, seconds);
      await cluster.runCommand(REVOKE_COMMAND);
      await player.waitForIndex((seconds + 6) * FRAME_RATE);
      await assertNoSkip(fixture, startMs);
    });

  testPlayer(
    "keeps the position of a rewind through a fork and its revocation",
    async (fixture) => {
      const { cluster, player, openLink } = fixture;
      await cluster.generateIdentity();
      await cluster.runCommand(
        "gust key delegate --identity identity.key --valid-for 1h --output session.key",
      );
      const { link, rtmpUrl } = await cluster.startPublisher();
      cluster.startEncoder(await cluster.encodeClip(), rtmpUrl);
      await openLink(link);
      await player.waitForIndex(20 * FRAME_RATE);
      await player.page.keyboard.press("Home");
      const startMs = (await player.waitForRewind()).target.unixMs - 1;
      await cluster.runCommand(
        "gust-lab equivocate --network network.toml --session-key session.key",
      );
      await player.waitForState("compromised");
      await player.assertNoPicture();
      await cluster.runCommand(REVOKE_COMMAND);
      await player.waitForFrames({ state: "rewind" });
      await assertNoSkip(fixture, startMs);
    },
  );

  testPlayer("offers the replay of a vouched show whose key was revoked", async (fixture) => {
    const { link } = await broadcastClips(fixture, [{ seconds: 6 }]);
    await fixture.cluster.runCommand(REVOKE_COMMAND);
    await startReplay(fixture, link);
    await fixture.player.waitForIndex(5.5 * FRAME_RATE);
    await assertNoSkip(fixture);
  });

  testPlayer("offers the replay of a revoked show after a later vouch", async (fixture) => {
    const { cluster, player } = fixture;
    await cluster.generateIdentity();
    await cluster.runCommand(
      "gust key delegate --identity identity.key --valid-for 1h --output session.key",
    );
    const { link, publisher, rtmpUrl } = await cluster.startPublisher("--session-key session.key");
    cluster.startEncoder(await cluster.encodeClip({ seconds: 6 }), rtmpUrl);
    await publisher.waitForDisconnects();
    await publisher.stop("SIGINT");
    await cluster.runCommand(REVOKE_COMMAND);
    await cluster.runCommand(
      "gust key vouch --identity identity.key --network network.toml --state-directory state",
    );
    await startReplay(fixture, link);
    await player.waitForIndex(5.5 * FRAME_RATE);
    await assertNoSkip(fixture);
  });

  testPlayer("reports the whole wait for a keyframe after a revocation", async (fixture) => {
    const { cluster, player, openLink } = fixture;
    await openLink((await cluster.startBroadcast({ options: "-g 450" })).link);
    const { unixMs: startMs } = await player.waitForFrames();
    const { first } = (await player.readStatus()).timeline!;
    await cluster.runCommand(REVOKE_COMMAND);
    await player.waitForIndex(16 * FRAME_RATE);
    await player.waitForNotice(/revoked/);
    const { frames, notices, states } = await player.readRecording();
    const steps = frames.map(
      ({ index }, position) => index - (frames[position - 1]?.index ?? index),
    );
    const { text } = notices.find(({ text }) => text.includes("revoked"))!;
    const skippedSeconds = Math.max(...steps) / FRAME_RATE;
    assert.ok(Math.abs(Number(/\d+/.exec(text)) - skippedSeconds) < 1.5, `${skippedSeconds} s`);
    const reasons = states.filter(({ unixMs }) => unixMs > startMs).map(({ reason }) => reason);
    assert.doesNotMatch(reasons.join(), /slow_connection|relays_busy|delayed/);
    // Each seek starts a session, which must keep the timeline of the revoked key.
    for (let round = 0; round < 6; round++) {
      await player.page.keyboard.press(round % 3 === 2 ? "End" : "ArrowLeft");
      await player.waitForFrames({ state: round % 3 === 2 ? "live" : "rewind", count: 1 });
      assert.equal((await player.readStatus()).timeline!.first, first);
    }
  });

  testPlayer("replays a show from its start, before a revocation", async (fixture) => {
    const { cluster, player, openLink } = fixture;
    await broadcastClips(fixture, [{ clipId: 2, seconds: 3 }]);
    const { link, publisher, rtmpUrl } = await cluster.startPublisher();
    cluster.startEncoder(await cluster.encodeClip(), rtmpUrl);
    await openLink(link);
    await player.waitForFrames({ count: 13 * FRAME_RATE });
    await cluster.runCommand(REVOKE_COMMAND);
    await player.waitForFrames({ count: 3 * FRAME_RATE });
    const { notices } = await player.readRecording();
    assert.ok(!notices.some(({ text }) => text.includes("encoder")), JSON.stringify(notices));
    await publisher.stop("SIGINT");
    await player.waitForState("ended");
    await player.page.reload();
    await player.page.getByRole("button", { name: "Replay" }).click();
    await player.waitForRewind();
    const { clipId, index } = (await player.readRecording()).frames[0]!;
    assert.ok(clipId === 1 && index < FRAME_RATE, `it starts at frame ${index} of clip ${clipId}`);
  });

  testInBothBrowsers("plays the rest of an ended show after a pause", async (fixture) => {
    const { player } = fixture;
    await startReplay(fixture, (await broadcastClips(fixture, [{ seconds: 10 }])).link);
    // The click on Replay has hidden the focused button.
    await player.page.keyboard.press("k");
    await player.waitForState("paused");
    await sleep(2500);
    await player.page.click("#pause");
    await player.waitForIndex(9.5 * FRAME_RATE);
    await player.waitForState("ended");
    await assertNoSkip(fixture);
  });

  testInBothBrowsers("replays an ended show although the decoder starts late", async (fixture) => {
    const { player, openLink } = fixture;
    await openLink((await broadcastClips(fixture, [{ seconds: 6 }])).link);
    await player.waitForState("ended");
    await player.page.evaluate(`{
      const { play } = HTMLMediaElement.prototype;
      HTMLMediaElement.prototype.play = async () => {
        setTimeout(() => (HTMLMediaElement.prototype.play = play), 6000);
      };
    } 0`);
    await player.page.getByRole("button", { name: "Replay" }).click();
    await player.waitForIndex(5.5 * FRAME_RATE);
    await assertNoSkip(fixture);
    await player.waitForFrames({ state: "rewind", count: 1, startMs: 0 });
  });

  testPlayer("buffers every frame across the reconnections of an encoder", async (fixture) => {
    const { player } = fixture;
    // Each reconnection leaves a hole of a few audio frames, which ends after the keyframe.
    const clips = [0.03, 0.05, 0.07, 0.09].map((audioDelaySeconds, index) => ({
      clipId: index + 1,
      seconds: 2.2,
      options: `-bf 0 -af asetpts=PTS+${audioDelaySeconds}/TB`,
    }));
    await startReplay(fixture, (await broadcastClips(fixture, clips)).link);
    await player.page.click("#pause");
    const ranges = await waitUntil("the whole show in the buffer", () =>
      player.page.locator("video").evaluate(({ buffered, duration }: HTMLVideoElement) => {
        const indexes = Array.from({ length: buffered.length }, (_, index) => index);
        const ranges = indexes.map((index) => [buffered.start(index), buffered.end(index)]);
        return Number.isFinite(duration) ? ranges : undefined;
      }),
    );
    assert.equal(ranges.length, 1, JSON.stringify(ranges));
    await player.page.click("#pause");
    await player.waitForState("ended");
    // The count includes the frames that a busy browser decodes and does not present.
    const decodedCount = await player.page
      .locator("video")
      .evaluate((video: HTMLVideoElement) => video.getVideoPlaybackQuality().totalVideoFrames);
    assert.ok(decodedCount >= (4 * 2.2 - 0.5) * FRAME_RATE, `${decodedCount} frames were decoded`);
    const { gapCount } = await player.readStatus();
    await player.page.getByRole("button", { name: "Replay" }).click();
    await player.waitForFrames({ clipId: 2, state: "rewind", count: 1 });
    assert.deepEqual([gapCount, (await player.readStatus()).gapCount], [3, 3]);
  });

  testPlayer("plays all of its buffer before a change of tracks", async (fixture) => {
    const clips = [{ seconds: 8 }, { clipId: 2, seconds: 4, options: "-an" }];
    await startReplay(fixture, (await broadcastClips(fixture, clips)).link);
    await fixture.player.waitForFrames({ clipId: 2, state: "rewind", count: 1, startMs: 0 });
    const { frames } = await fixture.player.readRecording();
    const lastIndex = frames.findLast(({ clipId }) => clipId === 1)?.index ?? -1;
    assert.ok(lastIndex >= 6 * FRAME_RATE, `the first clip stopped at frame ${lastIndex}`);
  });

  testPlayer(
    "reports the silent video that passed while the browser was stopped",
    async (fixture) => {
      const { player } = fixture;
      const { link } = await broadcastClips(fixture, [{ seconds: 12, options: "-an" }]);
      const devtools = await player.page.context().browser()!.newBrowserCDPSession();
      await startReplay(fixture, link);
      const { processInfo } = await devtools.send("SystemInfo.getProcessInfo");
      const renderers = processInfo.filter(({ type }) => type === "renderer");
      renderers.forEach(({ id }) => process.kill(id, "SIGSTOP"));
      await sleep(5000);
      renderers.forEach(({ id }) => process.kill(id, "SIGCONT"));
      await player.waitForNotice(/^Gap: [2-7] s while the browser was suspended/);
    },
  );

  // Headless Chromium never hides a tab.
  testPlayer(
    "keeps the position of a replay in a hidden tab",
    async (fixture) => {
      const { player } = fixture;
      await startReplay(fixture, (await broadcastClips(fixture, [{ seconds: 30 }])).link);
      await player.page.evaluate("window.otherTab = open('about:blank'); 0");
      await waitUntil("a hidden tab", () => player.page.evaluate(() => document.hidden));
      await sleep(15_000);
      await player.page.evaluate("otherTab.close()");
      await player.waitForIndex(29.5 * FRAME_RATE);
      const { frames, notices, inputTimes } = await player.readRecording();
      assert.deepEqual(notices, []);
      for (const { index, unixMs } of frames)
        assert.ok(
          index / FRAME_RATE < (unixMs - inputTimes[0]!) / 1000 + 1,
          `frame ${index} is early`,
        );
    },
    "firefox",
  );

  testPlayer("bounds its read-ahead while its timers are throttled", async (fixture) => {
    const { player, openLink } = fixture;
    await player.page.addInitScript(`{
      const { setInterval } = window;
      window.setInterval = (handler, ms) => setInterval(() => window.isThrottled || handler(), ms);
    }`);
    await openLink((await broadcastClips(fixture, [{ seconds: 24 }])).link);
    await player.waitForState("ended");
    await player.page.evaluate("window.isThrottled = true");
    await player.page.getByRole("button", { name: "Replay" }).click();
    await sleep(5000);
    await player.page.evaluate("window.isThrottled = false");
    await player.waitForFrames({ state: "rewind" });
    const seconds = await player.page
      .locator("video")
      .evaluate(({ buffered, currentTime }: HTMLVideoElement) => buffered.end(0) - currentTime);
    assert.ok(seconds < 14, `${seconds} s are buffered`);
  });

  testPlayer("offers a raid to a viewer who has rewound", async (fixture) => {
    const { cluster, player } = fixture;
    const target = await cluster.generateIdentity("target.key");
    const { rtmpUrl } = await cluster.startPublisher("--identity target.key");
    cluster.startEncoder(await cluster.encodeClip({ clipId: 2 }), rtmpUrl);
    const startMs = await rewindToStart(fixture, 25);
    await cluster.runCommand(`gust raid ${target} --network network.toml --identity identity.key`);
    await player.page.getByText("Stay").click();
    await player.waitForFrames({ state: "rewind" });
    await assertNoSkip(fixture, startMs);
    assert.notEqual((await player.readStatus()).channel, target);
    await player.page.keyboard.press("k");
    await player.waitForState("paused");
  });
});

/** Watches `seconds` of a live show and presses Home. Returns the time of the first rewound frame. */
async function rewindToStart({ cluster, player, openLink }: Fixture, seconds: number) {
  await openLink((await cluster.startBroadcast()).link);
  await player.waitForIndex(seconds * FRAME_RATE);
  await player.page.keyboard.press("Home");
  return (await player.waitForRewind()).target.unixMs - 1;
}

/** Waits until playback has stalled for `STALL_DURATION_MS`. Returns the index of the last frame. */
async function waitThroughStall({ player }: Fixture): Promise<number> {
  await waitUntil("a stall with a reason", async () => {
    const { state, reason } = await player.readStatus();
    return state === "stalled" && reason;
  });
  await sleep(STALL_DURATION_MS);
  assert.match((await player.readStatus()).reason ?? "", /unreachable/);
  return (await player.readLastFrame())!.index;
}
