import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import type { PlayerState } from "../src/status";
import { FRAME_RATE } from "./support/cluster";
import { describeSuite, type Fixture, testPlayer, testWithBothDecoders } from "./support/fixture";
import { DelayProxy, interposeProxies } from "./support/proxy";
import { waitUntil } from "./support/wait";

/** The promised bounds on the lag of live video, and on the spread of a control record. */
const MAX_LIVE_LAG_MS = 5000;
const CONTROL_TIMEOUT_MS = 10_000;

describeSuite("faults", () => {
  testPlayer(
    "plays on when its first relay alters payloads",
    async ({ cluster, player, openLink }) => {
      const [malicious, honest] = [cluster.relays[0]!, cluster.relays.slice(1)];
      await cluster.restartRelay(malicious, "gust-lab relay --behaviours alter");
      await waitUntil("malicious relay start", () =>
        fetch(`http://${malicious.admin_address}/readyz`).then(
          ({ ok }) => ok,
          () => false,
        ),
      );
      const { link, publisher } = await cluster.startBroadcast();
      // Every honest relay waits behind a proxy, so that the malicious one wins the race.
      const proxies = await interposeProxies(player.page, honest);
      const releases = proxies.map((proxy) => proxy.holdData());
      await publisher.waitForMedia(2);
      await openLink(
        `${link.split("&relay=")[0]}&relay=${malicious.browser_url}&relay=${honest[0]!.browser_url}`,
      );
      await waitUntil("a rejected part", async () => (await player.readStatus()).rejectedCount);
      releases.forEach((release) => release());
      await player.waitForFrames({ count: 4 * FRAME_RATE });
      await player.assertFramesInOrder();
    },
  );

  testPlayer(
    "stays live when its source is killed, and when the next one is paused",
    async ({ cluster, player, openLink }) => {
      const sizeByUrl = new Map<string, number>();
      player.page.on("websocket", (socket) => {
        const url = new URL(socket.url()).origin;
        socket.on("framereceived", ({ payload }) =>
          sizeByUrl.set(url, (sizeByUrl.get(url) ?? 0) + payload.length),
        );
      });
      await openLink((await cluster.startBroadcast()).link);
      await player.waitForFrames();
      const faultStartMs = Date.now();
      for (const signal of ["SIGKILL", "SIGSTOP"]) {
        sizeByUrl.clear();
        await player.waitForFrames();
        const largestSize = Math.max(...sizeByUrl.values());
        const source = cluster.relays.find(
          (relay) => sizeByUrl.get(relay.browser_url) === largestSize,
        )!;
        process.kill(source.pid, signal);
        await player.waitForFrames({ count: 6 * FRAME_RATE });
        if (signal === "SIGSTOP") process.kill(source.pid, "SIGCONT");
      }
      const { states } = await player.readRecording();
      assert.deepEqual(
        states.filter(({ unixMs }) => unixMs > faultStartMs),
        [],
      );
      await player.assertFramesInOrder();
    },
  );

  testWithBothDecoders(
    "never labels a valid but delayed feed live, and returns to the edge",
    async ({ cluster, player, openLink }) => {
      const proxy = new DelayProxy(cluster.relays[0]!.browser_url);
      const { link, publisher } = await cluster.startBroadcast();
      const startMs = (await publisher.readMediaEvents())[0]!.time_ms;
      const getLagMs = (index: number, unixMs: number) =>
        unixMs - startMs - (index * 1000) / FRAME_RATE;
      await openLink(link, `--only-relay ${await proxy.listen()}`);
      await player.waitForFrames();
      // A gradual increase triggers no timeout.
      const rampStartMs = Date.now();
      proxy.getDelayMs = () => Math.min((Date.now() - rampStartMs) * 2, 6500);
      // What arrives earlier has been delayed by less than the bound, and may still be live.
      await sleep(MAX_LIVE_LAG_MS * 1.5);
      await player.waitForState("stalled");
      assert.ok(await player.page.locator("#overlay").isVisible());
      await sleep(4000);
      assert.equal((await player.readStatus()).state, "stalled");
      proxy.getDelayMs = () => 0;
      await player.waitForFrames({ count: 3 * FRAME_RATE });

      const { frames, states } = await player.readRecording();
      // The lag counts from the capture, which a stall of the encoder or the publisher makes later.
      const times = (await publisher.readMediaEvents()).map(({ time_ms }) => time_ms);
      const intervals = times.slice(1).map((timeMs, index) => timeMs - times[index]!);
      const captureDelayMs = Math.max(Math.max(...intervals) - 100, 0);
      for (const [position, frame] of frames.slice(0, -1).entries()) {
        if (frame.state !== "live") continue;
        const { confirmedMs } = states.findLast(({ unixMs }) => unixMs <= frame.unixMs)!;
        const endMs = Math.min(frames[position + 1]!.unixMs, confirmedMs);
        const lagMs = getLagMs(frame.index, Math.max(frame.unixMs, endMs)) - captureDelayMs;
        assert.ok(
          lagMs <= MAX_LIVE_LAG_MS,
          `frame ${frame.index} was labelled live after ${lagMs} ms`,
        );
      }
      await player.assertFramesInOrder();
    },
  );

  testPlayer("never labels the last frames of an absent encoder live", async (fixture) => {
    const { cluster, player, openLink } = fixture;
    // B-frames at 5 frames a second are presented long after their decode time.
    const options = "-an -vf select='not(mod(n,6))' -vsync vfr -bf 3 -g 10 -x264-params b-adapt=0";
    const secondClip = await cluster.encodeClip({ clipId: 2, seconds: 40, options });
    const { link, rtmpUrl, encoder, publisher } = await cluster.startBroadcast({
      seconds: 40,
      options,
    });
    await openLink(link);
    await player.waitForFrames();
    await encoder.stop("SIGKILL");
    await publisher.waitForDisconnects();
    const stopMs = (await publisher.readMediaEvents()).at(-1)!.time_ms;
    await Promise.all([sleep(MAX_LIVE_LAG_MS + 1500), player.waitForState("stalled")]);
    cluster.startEncoder(secondClip, rtmpUrl);
    await player.waitForFrames({ clipId: 2 });
    const { frames, states } = await player.readRecording();
    const lastOldFrame = frames.findLast(({ clipId }) => clipId === 1)!;
    const resumption = states.find(
      ({ state, unixMs }) => state === "live" && unixMs > stopMs + MAX_LIVE_LAG_MS,
    )!;
    assert.ok(resumption.unixMs >= lastOldFrame.unixMs, `frame ${lastOldFrame.index} was live`);
  });

  testPlayer("reports the end of a show that it missed while cut off", async (fixture) => {
    const { cluster, player, openLink } = fixture;
    const proxy = new DelayProxy(cluster.relays[0]!.browser_url);
    const seconds = 12;
    await cluster.generateIdentity();
    const clip = await cluster.encodeClip({ seconds });
    const { link, publisher, rtmpUrl } = await cluster.startPublisher();
    await openLink(link, `--only-relay ${await proxy.listen()}`);
    await player.waitForReason("encoder_stopped", "No video");
    const startMs = Date.now();
    cluster.startEncoder(clip, rtmpUrl);
    await player.waitForFrames({ startMs: 0 });
    proxy.setOffline(true);
    await publisher.waitForDisconnects();
    await publisher.stop("SIGINT");
    const showSeconds = (Date.now() - startMs) / 1000;
    // By then, no header is fresh enough for the viewer to skip to its keyframe.
    await sleep(10_000);
    const resumeMs = Date.now();
    proxy.setOffline(false);
    await player.waitForState("ended");
    const { frames } = await player.readRecording();
    const playedSeconds = frames.findLast(({ unixMs }) => unixMs < resumeMs)!.index / FRAME_RATE;
    const reportedSeconds = await waitUntil("notices of the rest of the show", async () => {
      const total = (await player.readRecording()).notices
        .filter(({ unixMs }) => unixMs > resumeMs)
        .reduce((sum, { text }) => sum + Number(/\d+/.exec(text)), 0);
      return total > seconds - playedSeconds - 2 ? total : undefined;
    });
    assert.ok(reportedSeconds < showSeconds - playedSeconds + 3, `${reportedSeconds} s of gaps`);
  });

  testWithBothDecoders(
    "grows its buffer until a jittery path causes no underruns",
    async ({ cluster, player, openLink }) => {
      const proxy = new DelayProxy(cluster.relays[0]!.browser_url);
      await openLink((await cluster.startBroadcast()).link, `--only-relay ${await proxy.listen()}`);
      await player.waitForFrames();
      const readUnderrunMs = () =>
        player.page.evaluate(() => window.recording.underrunTimes.at(-1) ?? 0);
      // The first block lasts until there is an underrun, however large the buffer already is.
      const release = proxy.holdData();
      await waitUntil("an underrun", readUnderrunMs);
      release();
      // The path blocks for the last 800 ms of every 2 s.
      const startMs = Date.now();
      proxy.getDelayMs = () => Math.max(800 - ((Date.now() - startMs + 800) % 2000), 0);
      await waitUntil(
        "8 s without an underrun",
        async () => Date.now() - Math.max(await readUnderrunMs(), startMs) > 8000,
      );
      assert.ok((await player.readStatus()).targetBufferSeconds! > 0.5);
      await player.waitForFrames();
    },
  );

  testWithBothDecoders(
    "shows no frame of a revoked key, and resumes with a new key",
    async (fixture) => {
      const { cluster, player } = fixture;
      const { publisher } = await playWithSessionKey(fixture);
      await waitUntil("a timeline to rewind on", async () => {
        const { timeline } = await player.readStatus();
        return timeline && timeline.last - timeline.first >= 3;
      });
      const revocation = cluster.runCommand(
        "gust key revoke --identity identity.key --network network.toml",
      );
      await player.waitForState("revoked", CONTROL_TIMEOUT_MS);
      await player.assertNoPicture();
      await revocation;
      await publisher.stop("SIGKILL");
      await player.page.getByLabel("Rewind 10 seconds").click();
      await sleep(2000);
      await player.assertNoPicture();
      await player.page.getByText("Back to live").click();
      await assertRecovery(fixture, "revoked");
    },
  );

  testPlayer("stops on a conflict and offers a proof that verifies offline", async (fixture) => {
    const { cluster, player } = fixture;
    const { channel, publisher } = await playWithSessionKey(fixture);
    await cluster.runCommand(
      "gust-lab equivocate --network network.toml --session-key session.key",
    );
    await player.waitForState("compromised", CONTROL_TIMEOUT_MS);
    await player.assertNoPicture();
    const download = player.page.waitForEvent("download");
    await player.page.getByText("Download the proof").click();
    const verifier = cluster.spawnProcess(
      `gust verify ${await (await download).path()} --channel ${channel}`,
    );
    await verifier.waitForLog(/^valid conflict proof/);
    assert.deepEqual(await verifier.exited, [0, null]);
    await publisher.stop("SIGKILL");
    await cluster.runCommand("gust key revoke --identity identity.key --network network.toml");
    await assertRecovery(fixture, "compromised");
    await player.page.setInputFiles("[name=file]", await (await download).path());
    await player.page.getByText("it is a conflict proof").waitFor();
  });

  testPlayer(
    "stops claiming to be live when the verifier crashes",
    async ({ cluster, player, openLink }) => {
      await openLink((await cluster.startBroadcast()).link);
      await player.waitForFrames();
      // An exception from an imported clock aborts the wasm call, as a trap does.
      await player.page.evaluate(
        `performance.now = () => { throw new Error("injected fault"); }; 0`,
      );
      await player.waitForState("error", MAX_LIVE_LAG_MS);
      await player.assertNoPicture();
      // The injected fault raises errors for as long as the page exists.
      await player.page.goto("about:blank");
      player.errors.length = 0;
    },
  );

  testPlayer("keeps a proof and a revocation across a reload with no relay", async (fixture) => {
    const { cluster, player } = fixture;
    const assertStateAfterReload = async (expected: PlayerState) => {
      cluster.relays.forEach(({ pid }) => process.kill(pid, "SIGSTOP"));
      try {
        await player.page.reload();
        await player.waitForState(expected);
        assert.ok(
          await player.page.evaluate(
            () => document.querySelector("gust-player")!.status.proof?.size,
          ),
        );
      } finally {
        cluster.relays.forEach(({ pid }) => process.kill(pid, "SIGCONT"));
      }
    };
    await playWithSessionKey(fixture);
    await cluster.runCommand(
      "gust-lab equivocate --network network.toml --session-key session.key",
    );
    await player.waitForState("compromised");
    await assertStateAfterReload("compromised");
    await cluster.runCommand("gust key revoke --identity identity.key --network network.toml");
    await waitUntil(
      "the revocation",
      async () => (await player.readStatus()).state !== "compromised",
    );
    // Only the stored revocation can clear the stored proof.
    await assertStateAfterReload("stalled");
  });
});

async function playWithSessionKey({ cluster, player, openLink }: Fixture) {
  const channel = await cluster.generateIdentity();
  await cluster.runCommand(
    "gust key delegate --identity identity.key --valid-for 1h --output session.key",
  );
  const { link, rtmpUrl, publisher } = await cluster.startPublisher("--session-key session.key");
  cluster.startEncoder(await cluster.encodeClip(), rtmpUrl);
  await openLink(link);
  await player.waitForFrames();
  return { channel, publisher };
}

/** Streams clip 2 with a new key, and asserts that no frame of clip 1 followed `state`. */
async function assertRecovery({ cluster, player }: Fixture, state: string): Promise<void> {
  const { rtmpUrl } = await cluster.startPublisher();
  cluster.startEncoder(await cluster.encodeClip({ clipId: 2 }), rtmpUrl);
  await player.waitForFrames({ clipId: 2 });
  const { frames, states } = await player.readRecording();
  const stopMs = states.find((entry) => entry.state === state)!.unixMs;
  assert.deepEqual(
    frames.filter(({ clipId, unixMs }) => clipId === 1 && unixMs > stopMs),
    [],
  );
}
