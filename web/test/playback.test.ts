import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { FRAME_RATE } from "./support/cluster";
import {
  describeSuite,
  IS_MSE_FORCED,
  testInBothBrowsers,
  testPlayer,
  testWithBothDecoders,
} from "./support/fixture";
import { waitUntil } from "./support/wait";

describeSuite("playback", () => {
  testInBothBrowsers(
    "shows the identity, plays to the signed end and loads only its own files",
    async ({ cluster, player, openLink }) => {
      const origins = new Set<string>();
      player.page.on("request", (request) => origins.add(new URL(request.url()).origin));
      await cluster.generateIdentity();
      const clip = await cluster.encodeClip({ seconds: 10 });
      const { link, publisher, rtmpUrl } = await cluster.startPublisher();
      await openLink(link);
      await player.waitForReason("encoder_stopped", "No video");
      const encoder = cluster.startEncoder(clip, rtmpUrl);
      await waitUntil("the live badge", async () =>
        /Verified live\s+\d\.\d s delay/.test(await player.page.innerText("#badge")),
      );
      await player.waitForFrames({ startMs: 0 });
      assert.ok(link.startsWith(`gust://${await player.page.textContent("#channel")}?`));
      await encoder.exited;
      await publisher.waitForDisconnects();
      await publisher.stop("SIGINT");
      await player.waitForState("ended");
      // Firefox does not report every frame that it presents, so the picture itself is read.
      await waitUntil(
        "the last frame",
        async () =>
          (await player.page.evaluate(() => window.readBarcode())).index === 10 * FRAME_RATE - 1,
      );
      await player.assertFramesInOrder();
      // Firefox lists WebSocket handshakes as requests.
      for (const relay of cluster.relays) origins.delete(relay.browser_url.replace("ws:", "http:"));
      assert.deepEqual([...origins], [new URL(player.page.url()).origin]);
    },
  );

  // `waitForFrames` also counts the frames that a busy browser drops.
  testInBothBrowsers("presents consecutive frames", async ({ cluster, player, openLink }) => {
    await openLink((await cluster.startBroadcast()).link);
    await waitUntil("a second of frames that each follow their predecessor", async () => {
      const { frames } = await player.readRecording();
      const consecutive = frames.filter(
        ({ index, state }, position) =>
          state === "live" && frames[position - 1]?.index === index - 1,
      );
      return consecutive.length >= FRAME_RATE;
    });
    assert.equal((await player.readLastFrame())!.element, IS_MSE_FORCED ? "video" : "canvas");
  });

  testWithBothDecoders(
    "joins at the live edge when the last keyframe is older than 5 s",
    async ({ cluster, player, openLink }) => {
      const { link, publisher } = await cluster.startBroadcast({ options: "-g 600" });
      await publisher.waitForMedia(6);
      await openLink(link);
      await player.waitForFrames();
      const { frames } = await player.readRecording();
      assert.ok(frames[0]!.index > 4 * FRAME_RATE, `the first frame has index ${frames[0]!.index}`);
      if (frames[0]!.element !== "video") return;
      const isSeekClamped = await player.page
        .locator("video")
        .evaluate(({ seekable, buffered }: HTMLVideoElement) => seekable.end(0) <= buffered.end(0));
      assert.ok(!isSeekClamped, "a seek would stop at the media appended so far");
    },
  );

  testWithBothDecoders(
    "follows an encoder through reconnects with other resolutions and tracks",
    async ({ cluster, player, openLink }) => {
      const clips = await Promise.all([
        cluster.encodeClip({ clipId: 2, size: [320, 180] }),
        cluster.encodeClip({ clipId: 3, options: "-vn" }),
        cluster.encodeClip({ clipId: 4, options: "-an" }),
      ]);
      const broadcast = await cluster.startBroadcast();
      const replaceEncoder = (clipFile: string, signal: NodeJS.Signals) => {
        broadcast.encoder.child.kill(signal);
        broadcast.encoder = cluster.startEncoder(clipFile, broadcast.rtmpUrl);
      };
      await openLink(broadcast.link);
      await player.waitForFrames();
      replaceEncoder(clips[0], "SIGSTOP");
      assert.equal((await player.waitForFrames({ clipId: 2 })).width, 320);
      replaceEncoder(clips[1], "SIGKILL");
      await player.page.getByText("Audio only").waitFor();
      await sleep(6000);
      assert.equal((await player.readStatus()).state, "live");
      replaceEncoder(clips[2], "SIGKILL");
      await player.waitForFrames({ clipId: 4 });
      await player.assertFramesInOrder();
    },
  );

  testPlayer(
    "reports a stall while the encoder is absent, and a gap after a publisher crash",
    async ({ cluster, player, openLink }) => {
      const secondClip = await cluster.encodeClip({ clipId: 2 });
      const { link, publisher, encoder } = await cluster.startBroadcast();
      await openLink(link);
      await player.waitForFrames();
      await encoder.stop("SIGKILL");
      await publisher.waitForDisconnects();
      const stopMs = (await publisher.readMediaEvents()).at(-1)!.time_ms;
      await player.waitForState("stalled");
      const { states } = await player.readRecording();
      assert.ok(
        states.every(({ state, confirmedMs }) => state !== "live" || confirmedMs < stopMs + 6000),
      );
      await publisher.stop("SIGKILL");
      cluster.startEncoder(secondClip, (await cluster.startPublisher()).rtmpUrl);
      await player.waitForFrames({ clipId: 2 });
      assert.match(await player.page.innerText("#gaps"), /\d gap/);
      await player.assertFramesInOrder();
    },
  );

  testInBothBrowsers(
    "rewinds through the archive and returns to live",
    async ({ cluster, player, openLink }) => {
      await openLink((await cluster.startBroadcast()).link);
      const live = await player.waitForFrames({ count: 11 * FRAME_RATE });
      await player.page.getByLabel("Rewind 10 seconds").click();
      const { inputMs, origin, target } = await player.waitForRewind();
      assert.ok(
        target.index < origin!.index - 9 * FRAME_RATE,
        `rewound from ${origin!.index} to ${target.index}`,
      );
      // A rewind neither speeds up nor skips.
      const later = await player.waitForFrames({ state: "rewind", count: 4 * FRAME_RATE });
      const rate = (later.index - target.index) / FRAME_RATE / ((later.unixMs - inputMs) / 1000);
      assert.ok(rate < 1.1, `playback rate ${rate}`);
      assert.equal(later.playbackRate, 1);
      await player.page.getByText("Back to live").click();
      assert.ok((await player.waitForFrames({ count: 1 })).index > live.index);
    },
  );

  testPlayer("carries on after a cancelled drag", async ({ cluster, player, openLink }) => {
    await openLink((await cluster.startBroadcast()).link);
    await player.waitForFrames({ count: 13 * FRAME_RATE });
    const timeline = player.page.locator("#timeline");
    const readDistanceToEnd = () =>
      timeline.evaluate(({ max, valueAsNumber }: HTMLInputElement) => Number(max) - valueAsNumber);
    // A browser cancels the pointer when a touch turns into a scroll, and fires no change event.
    await timeline.evaluate((slider: HTMLInputElement) => {
      slider.dispatchEvent(new PointerEvent("pointerdown", { bubbles: true }));
      slider.valueAsNumber = 0;
      slider.dispatchEvent(new Event("input"));
    });
    await player.waitForFrames();
    assert.ok((await readDistanceToEnd()) > 10);
    await timeline.dispatchEvent("pointercancel");
    await waitUntil("the thumb at the live edge", async () => (await readDistanceToEnd()) < 1);
    await player.waitForFrames();
    await player.page.getByLabel("Rewind 10 seconds").click();
    const { origin, target } = await player.waitForRewind();
    const seconds = (origin!.index - target.index) / FRAME_RATE;
    assert.ok(seconds > 9 && seconds < 13, `rewound ${seconds} s`);
  });

  testPlayer("returns to the live edge after a pause", async ({ cluster, player, openLink }) => {
    await openLink((await cluster.startBroadcast()).link);
    // The second pause outlasts the read-ahead limit.
    for (const [index, seconds] of [6, 20].entries()) {
      const before = await player.waitForFrames();
      await player.page.click("#pause");
      await sleep(seconds * 1000);
      assert.equal((await player.readStatus()).state, "paused");
      assert.ok(await player.page.locator("#overlay").isHidden());
      await player.page.click("#pause");
      const after = await player.waitForFrames();
      const { notices, inputTimes } = await player.readRecording();
      const [pauseMs, resumeMs] = inputTimes.slice(-2) as [number, number];
      const [skipped, ...others] = notices
        .filter(({ unixMs }) => unixMs > pauseMs)
        .map(({ text, unixMs }) => ({
          seconds: Number(/^Gap: (\d+) s skipped/.exec(text)?.[1]),
          unixMs,
        }));
      assert.ok(
        Math.abs((skipped?.seconds ?? NaN) - (resumeMs - pauseMs) / 1000) <= 1,
        JSON.stringify(notices),
      );
      // A busy browser may fall behind and skip again, but no further gap repeats the pause.
      for (const other of others)
        assert.ok(
          other.seconds < 4 && (await player.hasStallBefore(other.unixMs, resumeMs)),
          JSON.stringify(notices),
        );
      await waitUntil("one notice for each pause, and for each counted gap", () =>
        player.page.evaluate(
          (pauseCount) =>
            pauseCount + (document.querySelector("gust-player")!.status.gapCount ?? 0) ===
            window.recording.notices.length,
          index + 1,
        ),
      );
      assert.ok(
        after.index > before.index + (seconds - 2) * FRAME_RATE,
        `${before.index} to ${after.index}`,
      );
    }
    const { states, inputTimes } = await player.readRecording();
    assert.ok(!states.some(({ state, unixMs }) => state === "stalled" && unixMs > inputTimes[0]!));
  });

  testPlayer(
    "returns to the live edge after the tab was frozen",
    async ({ cluster, player, openLink }) => {
      const { link, publisher } = await cluster.startBroadcast();
      await openLink(link);
      const before = await player.waitForFrames();
      const devtools = await player.page.context().newCDPSession(player.page);
      await devtools.send("Debugger.enable");
      await devtools.send("Debugger.pause");
      await publisher.waitForFurtherMedia(8);
      await devtools.send("Debugger.resume");
      const after = await player.waitForFrames();
      assert.ok(after.index > before.index + 6 * FRAME_RATE, `${before.index} to ${after.index}`);
      await player.assertFramesInOrder();
    },
  );

  testPlayer(
    "repeats no frame while the sound device stalls",
    async ({ cluster, player, openLink }) => {
      await openLink((await cluster.startBroadcast()).link);
      await player.waitForFrames();
      const devtools = await player.page.context().browser()!.newBrowserCDPSession();
      const { id } = await waitUntil("the audio process", async () => {
        const { processInfo } = await devtools.send("SystemInfo.getProcessInfo");
        return processInfo.find(({ type }) => type.startsWith("audio"));
      });
      process.kill(id, "SIGSTOP");
      await sleep(2500);
      process.kill(id, "SIGCONT");
      await player.waitForFrames({ count: 3 * FRAME_RATE });
      await player.assertFramesInOrder();
    },
    "chromium",
    { isMse: true },
  );

  testWithBothDecoders(
    "starts at the live edge after blocked autoplay",
    async ({ cluster, player, openLink }) => {
      await player.page.addInitScript(`{
    navigator.getAutoplayPolicy = () => "disallowed";
    const { play } = HTMLMediaElement.prototype;
    HTMLMediaElement.prototype.play = () => Promise.reject(new DOMException("", "NotAllowedError"));
    addEventListener("click", () => (HTMLMediaElement.prototype.play = play), true);
  }`);
      const { link, publisher } = await cluster.startBroadcast();
      await openLink(link);
      await player.waitForState("paused");
      await Promise.all([sleep(7000), publisher.waitForMedia(7)]);
      await player.page.click("#overlay");
      assert.ok((await player.waitForFrames({ count: 1 })).index > 5 * FRAME_RATE);
    },
  );

  testPlayer("continues with MSE when WebCodecs fails", async ({ cluster, player, openLink }) => {
    // Web Audio cannot mix five channels down, and a video element can.
    const secondClip = await cluster.encodeClip({ clipId: 2, seconds: 40, options: "-ac 5" });
    const { link, rtmpUrl } = await cluster.startBroadcast();
    await openLink(link);
    await player.waitForFrames();
    cluster.startEncoder(secondClip, rtmpUrl);
    await waitUntil("a frame in the video element", async () => {
      const frame = await player.readLastFrame();
      return frame?.clipId === 2 && frame.element === "video";
    });
    await player.waitForFrames({ clipId: 2 });
    assert.equal(player.fallbacks.splice(0).length, IS_MSE_FORCED ? 0 : 1);
  });

  testPlayer("shows the signed name and title as text", async ({ cluster, player, openLink }) => {
    await cluster.generateIdentity();
    const options = "--identity identity.key --name <b>Gunnvor</b> --title <img/src=x>";
    await openLink((await cluster.startPublisher(options)).link);
    await player.page.getByText("<b>Gunnvor</b>").waitFor();
    assert.equal(await player.page.textContent("#title"), "<img/src=x>");
  });

  testPlayer("follows a raid", async ({ cluster, player, openLink }) => {
    const target = await cluster.generateIdentity("target.key");
    const { rtmpUrl } = await cluster.startPublisher("--identity target.key");
    cluster.startEncoder(await cluster.encodeClip({ clipId: 2 }), rtmpUrl);
    await openLink((await cluster.startBroadcast()).link);
    await player.waitForFrames();
    await cluster.runCommand(`gust raid ${target} --network network.toml --identity identity.key`);
    await player.waitForFrames({ clipId: 2 });
    assert.equal(await player.page.textContent("#channel"), target);
    await player.page.waitForURL(({ hash }) => hash.startsWith(`#gust://${target}`));
  });

  for (const [outcome, command] of [
    ["revoked", "gust key revoke --identity identity.key"],
    ["compromised", "gust-lab equivocate --session-key session.key"],
  ])
    testPlayer(
      `withdraws the offer of a raid whose key is ${outcome}`,
      async ({ cluster, player, openLink }) => {
        const target = await cluster.generateIdentity("target.key");
        await cluster.generateIdentity();
        await cluster.runCommand(
          "gust key delegate --identity identity.key --valid-for 1h --output session.key",
        );
        const { link, rtmpUrl } = await cluster.startPublisher("--session-key session.key");
        cluster.startEncoder(await cluster.encodeClip(), rtmpUrl);
        await openLink(link);
        await player.waitForFrames();
        await player.page.keyboard.press("k");
        await cluster.runCommand(
          `gust raid ${target} --force --network network.toml --session-key session.key`,
        );
        await player.page.locator("#raid").waitFor();
        await cluster.runCommand(`${command} --network network.toml`);
        await player.page.locator("#raid").waitFor({ state: "hidden" });
      },
    );

  testPlayer("offers a raid to a viewer who has paused", async ({ cluster, player, openLink }) => {
    const target = await cluster.generateIdentity("target.key");
    const { rtmpUrl } = await cluster.startPublisher("--identity target.key");
    cluster.startEncoder(await cluster.encodeClip({ clipId: 2 }), rtmpUrl);
    await openLink((await cluster.startBroadcast()).link);
    await player.waitForFrames();
    await player.page.keyboard.press("k");
    await cluster.runCommand(`gust raid ${target} --network network.toml --identity identity.key`);
    await player.page.locator("#raid").waitFor();
    assert.notEqual(await player.page.textContent("#channel"), target);
    await player.page.getByText("Go there").click();
    await player.waitForFrames({ clipId: 2 });
    await player.page.keyboard.press("k");
    await player.waitForState("paused");
  });
});
