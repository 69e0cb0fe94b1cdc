// Each ingest protocol, from a real client to the player.

import assert from "node:assert/strict";
import type { BackgroundProcess } from "./support/cluster";
import { describeSuite, type Fixture, testPlayer } from "./support/fixture";
import { waitUntil } from "./support/wait";
import { publishFromBrowser } from "./support/whip-encoder";

const FRAME_COUNT = 300;
const OPUS_PACKET_SECONDS = 0.02;
/** An ffmpeg with WHIP, which is new in version 8. scripts/release-checks provides it. */
const WHIP_FFMPEG = process.env.WHIP_FFMPEG;

interface Show {
  publisher: BackgroundProcess;
  /** What the publisher printed as the server. */
  url: string;
  viewer: BackgroundProcess;
}

describeSuite("ingest", () => {
  const clients = [
    ["rtmp", "ffmpeg", "", (url: string) => `-f flv ${url}/test`],
    ["rtmps", "ffmpeg", "", (url: string) => `-f flv ${url}/test`],
    ["srt", "ffmpeg", "", (url: string) => `-pes_payload_size 0 -f mpegts ${url}`],
    [
      "whip",
      WHIP_FFMPEG,
      "-bf 0",
      (url: string) => `-c:a libopus -ac 2 -f whip -authorization test ${url}`,
    ],
  ] as const;
  for (const [protocol, program, options, formatOutput] of clients)
    if (program)
      testPlayer(
        `carries every frame and the sound from ffmpeg over ${protocol}`,
        async (fixture) => {
          const file = await fixture.cluster.encodeClip({ seconds: 10, options });
          const show = await startShow(fixture, protocol);
          await fixture.cluster.runCommand(
            `${program} -v error -re -i ${file} -c copy ${formatOutput(show.url)}`,
          );
          const { frameCount, audioSeconds } = await endShow(fixture, show, 1);
          assert.equal(frameCount, FRAME_COUNT);
          assert.ok(audioSeconds >= 10, `${audioSeconds} s of audio`);
        },
      );

  testPlayer("carries every frame and the sound from a page over whip", async (fixture) => {
    const show = await startShow(fixture, "whip");
    const browser = fixture.player.page.context().browser()!;
    const request = { url: show.url, token: "test", frameCount: FRAME_COUNT, clipId: 1 };
    assert.equal((await publishFromBrowser(browser, { ...request, token: "wrong" })).status, 401);
    const first = await publishFromBrowser(browser, request);
    const second = await publishFromBrowser(browser, { ...request, clipId: 2 });
    assert.deepEqual([first.status, second.status], [200, 200]);
    // Without requests, a browser sends one keyframe in 100 s.
    assert.ok(first.keyframeCount >= 4, `${first.keyframeCount} keyframes`);
    const { frameCount, audioSeconds } = await endShow(fixture, show, 2);
    assert.equal(frameCount, first.frameCount + second.frameCount);
    // A busy browser sends less sound than the 20 s of the pictures.
    const sentSeconds = (first.audioPacketCount + second.audioPacketCount) * OPUS_PACKET_SECONDS;
    assert.ok(
      sentSeconds > 10 && audioSeconds > sentSeconds - 0.5,
      `${audioSeconds} s of ${sentSeconds} s of audio`,
    );
  });
});

/** Starts a publisher, and the player and a viewer that writes a file, both before any video. */
async function startShow({ cluster, player, openLink }: Fixture, protocol: string): Promise<Show> {
  await cluster.generateIdentity();
  const publisher =
    cluster.spawnProcess(`gust publish --network network.toml --state-directory state
    --identity identity.key --${protocol} 127.0.0.1:0 --stream-key test`);
  const url = await publisher.waitForLog(/(?<=Server: +)\S+(?=\s)/);
  const link = await publisher.waitForLog(/gust:\/\/\S+(?=\s)/);
  const viewer = cluster.spawnProcess(`gust watch ${link} --output show.mp4`);
  await openLink(link);
  await viewer.waitForLog(/their encoder sends no video/);
  await player.waitForReason("encoder_stopped", "No video");
  return { publisher, url, viewer };
}

/** Checks that the player reached the end of the last clip with sound, and measures the viewer's file. */
async function endShow(
  { cluster, player }: Fixture,
  { publisher, viewer }: Show,
  clipCount: number,
): Promise<{ frameCount: number; audioSeconds: number }> {
  await publisher.waitForLog(new RegExp(`(encoder disconnected[^]*){${clipCount}}`));
  const audioByteCount = await player.page
    .locator("video")
    .evaluate((video) => (video as unknown as Record<string, number>).webkitAudioDecodedByteCount!);
  const { soundTimes } = await player.readRecording();
  const soundSeconds = new Set(soundTimes.map((unixMs) => Math.floor(unixMs / 1000))).size;
  // Either amounts to about 6 s. Web Audio does not see the sound of a video element.
  assert.ok(
    soundSeconds >= 6 || audioByteCount > 50_000,
    `${soundSeconds} s had sound, and ${audioByteCount} bytes decoded`,
  );
  await publisher.stop("SIGINT");
  await viewer.exited;
  await waitUntil("the last frame", async () => {
    const frame = await player.readLastFrame();
    return frame?.clipId === clipCount && frame.index >= FRAME_COUNT - 1;
  });
  await player.assertFramesInOrder();
  assert.deepEqual(player.warnings, []);
  const listFrames = async (kind: string, entry: string) =>
    (
      await cluster.runCommand(
        `ffprobe -v error -select_streams ${kind} -show_entries frame=${entry} -of default=nw=1:nk=1 show.mp4`,
      )
    ).split("\n");
  const sampleCount = (await listFrames("a", "nb_samples")).reduce(
    (sum, count) => sum + Number(count),
    0,
  );
  return {
    frameCount: (await listFrames("v", "width")).length,
    audioSeconds: sampleCount / 48_000,
  };
}
