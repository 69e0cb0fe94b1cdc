import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { type ClipOptions, FRAME_RATE } from "./support/cluster";
import { describeSuite, type Fixture, testInBothBrowsers, testPlayer } from "./support/fixture";
import { startSlowLink } from "./support/proxy";
import { broadcastClips, startReplay } from "./support/show";
import { waitUntil } from "./support/wait";

describeSuite("renditions", () => {
  testInBothBrowsers("switches from the quality menu, in order", async (fixture) => {
    const { player, openLink } = fixture;
    await openLink(await startRenditions(fixture));
    await player.waitForFrames();
    const startMs = Date.now();
    for (const [name, width] of [
      ["90p", 160],
      ["360p", 640],
      ["180p", 320],
    ] as const) {
      await player.page.selectOption("#quality", name);
      await waitForWidth(fixture, width);
      await player.waitForFrames();
    }
    const { states } = await player.readRecording();
    assert.ok(states.every(({ unixMs }) => unixMs < startMs));
    await player.assertFramesInOrder();
    assert.deepEqual(player.warnings, []);
    // Without a sound device, Firefox plays no stream that has only audio.
    if (!player.isChromium) return;
    await player.page.selectOption("#quality", "audio");
    await player.page.getByText("Audio only").waitFor();
    await player.page.selectOption("#quality", "auto");
    await player.waitForFrames();
  });

  testPlayer("returns to video after a long time with only audio", async (fixture) => {
    const { player, openLink } = fixture;
    await openLink(await startRenditions(fixture, "-g 250"));
    await player.waitForFrames();
    for (let round = 0; round < 2; round++) {
      await player.page.selectOption("#quality", "audio");
      await player.page.getByText("Audio only").waitFor();
      await sleep(9000);
      await player.page.selectOption("#quality", "360p");
      assert.equal((await player.waitForFrames()).width, 640);
    }
  });

  testPlayer("reports the skip after audio was chosen during a live pause", async (fixture) => {
    const { player, openLink } = fixture;
    await openLink(await startRenditions(fixture));
    await player.waitForFrames();
    await player.page.click("#pause");
    await player.waitForState("paused");
    await player.page.selectOption("#quality", "audio");
    await sleep(5000);
    assert.equal((await player.readStatus()).state, "paused");
    await player.page.click("#pause");
    await player.waitForNotice(/^Gap: ([5-9]|\d\d+) s skipped/);
    await player.page.getByText("Audio only").waitFor();
  });

  testPlayer("changes the quality of a replay at its position", async (fixture) => {
    const { player } = fixture;
    const clip: ClipOptions = { size: [320, 180], seconds: 40 };
    await startReplay(fixture, (await broadcastClips(fixture, [clip], "--renditions 90p")).link);
    // A transcoder joins the stream at a later keyframe.
    await waitUntil("every quality", async () => {
      const { renditions, timeline } = await player.readStatus();
      return renditions?.length === 3 && timeline!.current > timeline!.first + 4;
    });
    for (const name of ["audio", "180p"]) {
      await player.page.click("#pause");
      const before = (await player.readStatus()).timeline!.current;
      await player.page.focus("#quality");
      await player.page.selectOption("#quality", name);
      const { timeline, state } = await waitUntil(`quality ${name}`, async () => {
        const status = await player.readStatus();
        return status.rendition === name && status.hasMedia ? status : undefined;
      });
      assert.equal(state, "paused");
      assert.equal(await player.page.locator("#quality:focus").count(), 1);
      assert.ok(Math.abs(timeline!.current - before) < 1, `${before} to ${timeline!.current}`);
      await player.page.click("#pause");
      await player.waitForState("rewind");
      assert.equal((await player.readStatus()).isAudioOnly, name === "audio");
    }
    assert.equal((await player.waitForFrames({ state: "rewind" })).width, 320);
    assert.deepEqual((await player.readRecording()).notices, []);
  });

  testPlayer(
    "chooses the quality after a raid to a channel without the selected one",
    async (fixture) => {
      const { cluster, player, openLink } = fixture;
      const target = await cluster.generateIdentity("target.key");
      const clip = await cluster.encodeClip({ clipId: 2, size: [320, 180] });
      const link = await startRenditions(fixture);
      const { rtmpUrl } = await cluster.startPublisher("--identity target.key --renditions 90p");
      cluster.startEncoder(clip, rtmpUrl);
      await openLink(link);
      await player.page.selectOption("#quality", "360p");
      await waitForWidth(fixture, 640);
      await cluster.runCommand(
        `gust raid ${target} --network network.toml --identity identity.key`,
      );
      await player.waitForFrames({ clipId: 2 });
      await player.page.locator("#quality").waitFor();
      assert.equal(await player.page.inputValue("#quality"), "auto");
    },
  );

  testPlayer("has usable controls in a rewind on a small screen", async (fixture) => {
    const { player, openLink } = fixture;
    await openLink(await startRenditions(fixture));
    await player.waitForIndex(5 * FRAME_RATE);
    await player.page.keyboard.press("Home");
    await player.waitForRewind();
    await player.page.locator("#quality").waitFor();
    for (const [width, height] of [
      [844, 390],
      [667, 375],
      [640, 360],
      [568, 320],
      [320, 568],
    ] as const) {
      await player.page.setViewportSize({ width, height });
      for (const selector of ["#timeline", "#live", "#quality", "#fullscreen", "#badge"]) {
        const box = (await player.page.locator(selector).boundingBox())!;
        const description = `${selector} at ${width}x${height}: ${JSON.stringify(box)}`;
        assert.ok(box.x + box.width <= width && box.y + box.height <= height, description);
        assert.ok(box.width >= (selector === "#timeline" ? 120 : 44), description);
      }
    }
  });

  testPlayer("offers every quality in an HLS master playlist", async (fixture) => {
    const { cluster } = fixture;
    const gateway = cluster.spawnProcess(`gust watch ${await startRenditions(fixture)} --hls`);
    const url = await gateway.waitForLog(/http\S+m3u8/);
    // The top variant carries a lower quality until the gateway has found that its link is fast enough.
    const master = await waitUntil("four variants", async () => {
      const text = await (await fetch(url)).text();
      return text.includes("3/stream.m3u8") && text.includes("640x360") && text;
    });
    assert.ok(master);
    assert.deepEqual(
      master.match(/RESOLUTION=\w+/g)?.map((text) => text.slice(11)),
      ["640x360", "320x180", "160x90"],
    );
    for (const [index, expected] of ["360", "180", "90", ""].entries()) {
      const variant = new URL(`${index}/stream.m3u8`, url).href;
      await cluster.runCommand(`ffmpeg -v error -xerror -i ${variant} -t 1 ${index}.mp4`);
      const height = await cluster.runCommand(
        `ffprobe -v error -show_entries stream=height -of csv=p=0 ${index}.mp4`,
      );
      assert.equal(height, expected);
    }
  });

  testPlayer("follows a link that slows down and recovers", async (fixture) => {
    const { cluster, player, openLink } = fixture;
    const slowLink = await startSlowLink(cluster, 1e6);
    await openLink(await startRenditions(fixture), `--only-relay ${slowLink.url}`);
    await waitForWidth(fixture, 640);
    slowLink.setLimited(true);
    const slowedMs = Date.now();
    await waitUntil("five seconds of a lower quality", async () => {
      const frames = (await player.readRecording()).frames.slice(-5 * FRAME_RATE);
      return frames.every(
        ({ width, state, unixMs }) => width < 640 && state === "live" && unixMs > slowedMs,
      );
    });
    slowLink.setLimited(false);
    await waitForWidth(fixture, 640);
  });
});

/**
 * Streams 360p at 3 Mbit/s with two lower renditions, and returns the link. They are encoded beforehand,
 * since a publisher omits a transcoded rendition while the machine is too busy for it.
 */
async function startRenditions({ cluster }: Fixture, encoderOptions = ""): Promise<string> {
  await cluster.generateIdentity();
  // As a transcoder's, they have no B-frames, but the presentation times of the source, which has.
  const lower = "-bf 0 -an -output_ts_offset 0.066667";
  const tracks = [
    [360, "-b:v 3M -maxrate 3M -bufsize 1M -x264-params nal-hrd=cbr"],
    [180, `-b:v 300k -maxrate 300k -bufsize 150k ${lower}`],
    [90, `-b:v 100k -maxrate 100k -bufsize 50k ${lower}`],
  ] as const;
  const files = await Promise.all(
    tracks.map(([height, options]) =>
      cluster.encodeClip({
        size: [(height * 16) / 9, height],
        options: `${options} ${encoderOptions}`,
        file: `${height}.flv`,
      }),
    ),
  );
  const { link, rtmpUrl } = await cluster.startPublisher();
  const encoder = fileURLToPath(new URL("support/multitrack_encoder.py", import.meta.url));
  cluster.spawnProcess(`python3 -B ${encoder} ${rtmpUrl} ${files.join(" ")}`);
  return link;
}

async function waitForWidth({ player }: Fixture, width: number): Promise<void> {
  await waitUntil(`width ${width}`, async () => (await player.readLastFrame())?.width === width);
}
