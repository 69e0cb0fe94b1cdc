import assert from "node:assert/strict";
import { FRAME_RATE } from "./support/cluster";
import {
  describeSuite,
  type Fixture,
  IS_MSE_FORCED,
  testInBothBrowsers,
  testPlayer,
} from "./support/fixture";
import { PlayerPage } from "./support/player-page";

/** Each stream must play from its first picture to the frame with this index. */
const LAST_FRAME_INDEX = 16 * FRAME_RATE;
/** Stops ffmpeg from holding one track back while it waits for the other. */
const NO_INTERLEAVING = "-max_interleave_delta 100000";
/** A busy browser may skip to the live edge, but by less than any pause in these streams. */
const CATCH_UP_NOTICE = /^Gap: (under 1|[1-3]) s skipped to return to live$/;

/** No picture from 5 s to 13 s, and no keyframe after that. */
const STILL = "-vf select='not(between(t,5,13))' -vsync vfr -g 999";
/** The shortest pause in the arriving media that `STILL` causes without audio. */
const MIN_STILL_MS = 7000;
/** No picture from 5 s to 7 s, which is within the bound on the lag of live video. */
const SHORT_STILL = "-vf select='not(between(t,5,7))' -vsync vfr -g 999";

describeSuite("encoders", () => {
  for (const [name, options] of [
    ["audio that stops", "-af atrim=end=5"],
    ["audio that pauses", "-af aselect='not(between(t,4,11))'"],
    ["audio that starts late", "-af asetpts=PTS+8/TB"],
    ["AAC with a program config element", "-af aformat=channel_layouts=5.1(side)"],
    ["a still picture", `${STILL} -bf 0`],
    ["a still picture with B-frames", `${STILL} -bf 3 -x264-params b-adapt=0`],
    ["a still picture that ends with a keyframe", `${STILL} -g 150`],
    ["a short still picture without audio", `${SHORT_STILL} -an -bf 0`],
    ["one picture a second", "-vf select='not(mod(n,30))' -vsync vfr -tune zerolatency -bf 0"],
  ] as const)
    testInBothBrowsers(`stays live through ${name}`, async (fixture) => {
      assert.deepEqual((await playStream(fixture, options)).flat(), []);
    });

  testPlayer(
    "stays live through a short still picture with B-frames and no audio",
    async (fixture) => {
      assert.deepEqual((await playStream(fixture, `${SHORT_STILL} -an`)).flat(), []);
    },
  );

  // Nothing arrives for 8 s, so the picture on display cannot be proven live.
  for (const [name, options] of [
    ["a still picture without audio", `${STILL} -an -bf 0`],
    ["a still picture with B-frames and no audio", `${STILL} -an`],
  ] as const)
    testInBothBrowsers(`resumes without a keyframe after ${name}`, async (fixture) => {
      for (const states of await playStream(fixture, options))
        assert.deepEqual([states[0], states.at(-1)], ["stalled", "live"]);
    });

  const openGroups = "-bf 3 -g 62 -x264-params open-gop=1:b-adapt=0";
  for (const [name, delaySeconds, options] of [
    ["12 s after a keyframe", 12, "-g 9999"],
    ["in an open group of pictures", 3, `${openGroups}:b-pyramid=0`],
    ["in an open group of pictures with a B-pyramid", 3, openGroups],
    ["a stream with intra refresh", 5, "-tune zerolatency -bf 0 -intra-refresh 1"],
  ] as const)
    testInBothBrowsers(`joins ${name}`, async ({ cluster, player, openLink }) => {
      const { link, publisher } = await cluster.startBroadcast({ options });
      await publisher.waitForMedia(delaySeconds);
      await openLink(link);
      await player.waitForFrames({ count: 3 * FRAME_RATE });
      assert.deepEqual(player.warnings, []);
    });
});

/**
 * Plays a clip with the ffmpeg `options` from its start. Returns each page's states after its first frame.
 * In Chromium,
 * a second page plays it with Media Source Extensions, which depend far more on the encoder's timing.
 */
async function playStream({ cluster, player }: Fixture, options: string) {
  await cluster.generateIdentity();
  const clip = await cluster.encodeClip({ seconds: 40, options });
  const { link, rtmpUrl } = await cluster.startPublisher();
  const [players, url] = [[player], await cluster.servePlayer(link)];
  if (player.isChromium && !IS_MSE_FORCED) {
    players.push(await PlayerPage.create(player.page.context().browser()!));
    await players[1]!.disableWebCodecs();
  }
  for (const current of players) {
    await current.page.goto(url);
    await current.waitForReason("encoder_stopped", "No video");
  }
  const startMs = Date.now();
  cluster.startEncoder(clip, `${NO_INTERLEAVING} ${rtmpUrl}`);
  return Promise.all(players.map((current) => checkPlayback(current, startMs)));
}

async function checkPlayback(player: PlayerPage, startMs: number) {
  const first = await player.waitForFrames({ count: 1, startMs: 0 });
  await player.waitForIndex(LAST_FRAME_INDEX);
  const { states, notices, holeTimes } = await player.readRecording();
  assert.deepEqual(holeTimes, []);
  for (const { text, unixMs } of notices) {
    assert.match(text, CATCH_UP_NOTICE);
    const hasStall = await player.hasStallBefore(unixMs, startMs, MIN_STILL_MS);
    assert.ok(hasStall, `no stall explains "${text}" in the ${first.element} element`);
  }
  assert.deepEqual([...player.warnings, ...player.errors], []);
  await player.assertFramesInOrder();
  return states.filter(({ unixMs }) => unixMs > first.unixMs).map(({ state }) => state);
}
