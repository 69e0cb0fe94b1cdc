import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { FRAME_RATE } from "./support/cluster";
import { describeSuite, testInBothBrowsers, testPlayer } from "./support/fixture";
import { waitUntil } from "./support/wait";

/** Each stream must stay live from its first picture to the frame with this index. */
const LAST_FRAME_INDEX = 15 * FRAME_RATE;
/** Stops ffmpeg from holding one track back while it waits for the other. */
const NO_INTERLEAVING = "-max_interleave_delta 100000";

const SHORT_STILL = "-vf select='not(between(t,5,7))' -vsync vfr";
/** Firefox stops at a still picture with audio, and after one with B-frames until the next keyframe. */
const CONTINUOUS_STREAMS = [
  [testInBothBrowsers, "audio that stops", "-af atrim=end=5"],
  [testInBothBrowsers, "audio that pauses", "-af aselect='not(between(t,4,11))'"],
  [testInBothBrowsers, "audio that starts late", "-af asetpts=PTS+8/TB"],
  [
    testInBothBrowsers,
    "AAC with a program config element",
    "-af aformat=channel_layouts=5.1(side)",
  ],
  [testInBothBrowsers, "a still picture without audio", `${SHORT_STILL} -an -g 999 -bf 0`],
  [testPlayer, "a still picture with B-frames and no audio", `${SHORT_STILL} -an -g 999`],
  [testPlayer, "a short still picture with B-frames", SHORT_STILL],
  [testPlayer, "a long still picture", "-vf select='not(between(t,5,13))' -vsync vfr -bf 0"],
] as const;

describeSuite("encoders", () => {
  for (const [defineTest, name, options] of CONTINUOUS_STREAMS)
    defineTest(`stays live through ${name}`, async ({ cluster, player, openLink }) => {
      await cluster.generateIdentity();
      const clip = await cluster.encodeClip({ seconds: 25, options });
      const { link, rtmpUrl } = await cluster.startPublisher();
      await openLink(link);
      cluster.startEncoder(clip, `${NO_INTERLEAVING} ${rtmpUrl}`);
      const first = await player.waitForFrames({ count: 1 });
      await waitUntil("the last frame", async () => {
        const frame = await player.readLastFrame();
        return frame && frame.index >= LAST_FRAME_INDEX;
      });
      const { states } = await player.readRecording();
      assert.deepEqual(
        states.filter(({ unixMs }) => unixMs > first.unixMs),
        [],
      );
      await player.assertFramesInOrder();
    });

  for (const [name, delaySeconds, options] of [
    ["12 s after a keyframe", 12, "-g 900"],
    ["in an open group of pictures", 3, "-x264-params open-gop=1:b-adapt=0:b-pyramid=0 -g 62"],
    ["a stream with intra refresh", 5, "-tune zerolatency -bf 0 -intra-refresh 1"],
  ] as const)
    testPlayer(`joins ${name}`, async ({ cluster, player, openLink }) => {
      const warnings: string[] = [];
      player.page.on("console", (message) => warnings.push(message.text()));
      const { link } = await cluster.startBroadcast({ seconds: 25, options });
      await sleep(delaySeconds * 1000);
      await openLink(link);
      await player.waitForFrames({ count: 3 * FRAME_RATE });
      assert.deepEqual(
        warnings.filter((text) => text.startsWith("gust-player")),
        [],
      );
    });
});
