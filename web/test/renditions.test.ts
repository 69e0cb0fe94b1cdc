import assert from "node:assert/strict";
import { FRAME_RATE } from "./support/cluster";
import { describeSuite, type Fixture, testInBothBrowsers, testPlayer } from "./support/fixture";
import { DelayProxy } from "./support/proxy";
import { waitUntil } from "./support/wait";

describeSuite("renditions", () => {
  testInBothBrowsers("switches from the quality menu, in order", async (fixture) => {
    const { player, openLink } = fixture;
    await openLink(await startRenditions(fixture));
    await player.waitForFrames();
    for (const [name, width] of [
      ["90p", 160],
      ["360p", 640],
      ["180p", 320],
    ] as const) {
      await player.page.selectOption("#quality", name);
      await waitForWidth(fixture, width);
      await player.waitForFrames();
    }
    await player.assertFramesInOrder();
    assert.deepEqual(player.warnings, []);
    // Without a sound device, Firefox plays no stream that has only audio.
    if (!player.isChromium) return;
    await player.page.selectOption("#quality", "audio");
    await player.page.getByText("Audio only").waitFor();
    await player.page.selectOption("#quality", "auto");
    await player.waitForFrames();
  });

  testPlayer("offers every quality in an HLS master playlist", async (fixture) => {
    const { cluster } = fixture;
    const gateway = cluster.spawnProcess(`gust watch ${await startRenditions(fixture)} --hls`);
    const url = await gateway.waitForLog(/http\S+m3u8/);
    // A transcoder that starts late joins the playlist at a later keyframe.
    const master = await waitUntil("four variants", async () => {
      const text = await (await fetch(url)).text();
      return text.includes("3/stream.m3u8") && text;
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
    const proxy = new DelayProxy(cluster.relays[0]!.browser_url);
    await openLink(await startRenditions(fixture), `--only-relay ${await proxy.listen()}`);
    await waitForWidth(fixture, 640);
    proxy.link.bitsPerSecond = 1e6;
    const slowedMs = Date.now();
    await waitUntil("five seconds of a lower quality", async () => {
      const frames = (await player.readRecording()).frames.slice(-5 * FRAME_RATE);
      return frames.every(
        ({ width, state, unixMs }) => width < 640 && state === "live" && unixMs > slowedMs,
      );
    });
    proxy.link.bitsPerSecond = Infinity;
    await waitForWidth(fixture, 640);
  });
});

/** Streams 360p at 3 Mbit/s with two transcoded renditions, and returns the link. */
async function startRenditions({ cluster }: Fixture): Promise<string> {
  await cluster.generateIdentity();
  const options = "-b:v 3M -maxrate 3M -bufsize 1M -x264-params nal-hrd=cbr";
  const clip = await cluster.encodeClip({ size: [640, 360], options });
  const { link, rtmpUrl } = await cluster.startPublisher(
    "--identity identity.key --renditions 180p,90p",
  );
  cluster.startEncoder(clip, rtmpUrl);
  return link;
}

async function waitForWidth({ player }: Fixture, width: number): Promise<void> {
  await waitUntil(`width ${width}`, async () => (await player.readLastFrame())?.width === width);
}
