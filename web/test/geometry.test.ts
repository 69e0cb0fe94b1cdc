import path from "node:path";
import { describeSuite, type Fixture, testInBothBrowsers } from "./support/fixture";
import { waitUntil } from "./support/wait";

/** Each shape with the ffmpeg options that produce it from 160x90, and its displayed aspect ratio. */
const SHAPES = [
  ["-vf setsar=2", 32 / 9],
  ["", 16 / 9],
  ["-bsf:v h264_metadata=display_orientation=insert:rotate=90", 9 / 16],
  ["-vf scale=120:160,setsar=1", 3 / 4],
] as const;

describeSuite("geometry", () => {
  testInBothBrowsers("follows each change of shape, live and in a file", async (fixture) => {
    const { cluster, player, openLink } = fixture;
    await cluster.generateIdentity();
    const clips = await Promise.all(
      SHAPES.map(([options], index) =>
        cluster.encodeClip({ clipId: index + 1, seconds: 3, options }),
      ),
    );
    const { link, publisher, rtmpUrl } = await cluster.startPublisher(
      "--identity identity.key --record show.gust",
    );
    await openLink(link);
    await player.waitForReason("encoder_stopped", "No video");
    for (const [index, [, ratio]] of SHAPES.entries()) {
      const { exited } = cluster.startEncoder(clips[index]!, rtmpUrl);
      await Promise.all([exited, waitForAspectRatio(fixture, ratio)]);
    }
    await publisher.waitForDisconnects(SHAPES.length);
    await publisher.stop("SIGINT");
    await player.page.evaluate(() => (location.hash = ""));
    await player.waitForState("idle");
    await player.page.setInputFiles("[name=file]", path.join(cluster.directory, "show.gust"));
    await player.waitForState("file");
    for (const [index, [, ratio]] of SHAPES.entries()) {
      await player.page.evaluate(
        (seconds) => {
          const element = document.querySelector("gust-player")!;
          element.pause();
          element.seekTo(seconds);
        },
        3 * index + 1.5,
      );
      await waitForAspectRatio(fixture, ratio);
    }
  });
});

async function waitForAspectRatio({ player }: Fixture, expected: number): Promise<void> {
  await waitUntil(`the aspect ratio ${expected}`, async () => {
    const { width, height } = await player.page.evaluate(() => window.readBarcode());
    return Math.abs(width / height - expected) < 0.02;
  });
}
