import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { describeSuite, type Fixture, testPlayer } from "./support/fixture";
import { waitUntil } from "./support/wait";

describeSuite("hls", () => {
  testPlayer("withdraws a rewind's revoked segments after a raid", async (fixture) => {
    const { gateway, url } = await startRaidedRewind(fixture);
    await fixture.cluster.runCommand(
      "gust key revoke --identity identity.key --network network.toml",
    );
    await gateway.waitForLog(/revoked/);
    await waitUntil("a withdrawn segment", async () => !(await fetch(new URL("0.m4s", url))).ok);
  });

  for (const [outcome, command] of [
    ["revoked", "gust key revoke --identity identity.key"],
    ["compromised", "gust-lab equivocate --session-key session.key"],
  ])
    testPlayer(
      `withdraws the segments of a channel that is ${outcome} after its raid`,
      async (fixture) => {
        const { url } = await startRaidedRewind(fixture);
        await playUntilTarget(url);
        const isServed = async () => (await fetch(new URL("0.m4s", url))).ok;
        assert.ok(await isServed());
        await fixture.cluster.runCommand(`${command} --network network.toml`);
        await waitUntil("a withdrawn segment", async () => !(await isServed()), 10_000);
        assert.match(await (await fetch(url)).text(), /2\.mp4/);
      },
    );

  testPlayer(
    "holds the first segment of a lossless viewer until a player requests it",
    async ({ cluster }) => {
      await cluster.generateIdentity();
      const clip = await cluster.encodeClip({ seconds: 16, options: "-g 30" });
      const { link, rtmpUrl } = await cluster.startPublisher();
      const url = await cluster
        .spawnProcess(`gust watch ${link} --hls --lossless`)
        .waitForLog(/http\S+m3u8/);
      await cluster.startEncoder(clip, rtmpUrl).exited;
      assert.match(await (await fetch(url)).text(), /^0\.m4s$/m);
    },
  );

  testPlayer("follows a raid once its player has reached it", async (fixture) => {
    const { url, publisher } = await startRaidedRewind(fixture);
    await publisher.stop("SIGINT");
    await sleep(4000);
    await playUntilTarget(url);
  });
});

/** Starts `gust watch --hls --from`, and sends it a raid before any player has requested a segment. */
async function startRaidedRewind({ cluster }: Fixture) {
  const target = await cluster.generateIdentity("target.key");
  await cluster.generateIdentity();
  await cluster.runCommand(
    "gust key delegate --identity identity.key --valid-for 1h --output session.key",
  );
  const targetClip = await cluster.encodeClip({ clipId: 2, size: [192, 108] });
  // The gateway reads ahead further than this clip lasts.
  const clip = await cluster.encodeClip({ seconds: 6 });
  cluster.startEncoder(targetClip, (await cluster.startPublisher("--identity target.key")).rtmpUrl);
  const { link, rtmpUrl, publisher } = await cluster.startPublisher("--session-key session.key");
  cluster.startEncoder(clip, rtmpUrl);
  await publisher.waitForDisconnects();
  const gateway = cluster.spawnProcess(`gust watch ${link} --hls --from -10m`);
  const url = await gateway.waitForLog(/http\S+m3u8/);
  await waitUntil("a segment", async () => (await (await fetch(url)).text()).includes("0.m4s"));
  await cluster.runCommand(
    `gust raid ${target} --force --network network.toml --session-key session.key`,
  );
  await gateway.waitForLog(/raid/);
  return { gateway, url, publisher };
}

async function playUntilTarget(url: string): Promise<void> {
  await waitUntil("the codec init of the target", async () => {
    const playlist = await (await fetch(url)).text();
    for (const name of playlist.match(/\d+\.m4s/g) ?? [])
      await (await fetch(new URL(name, url))).arrayBuffer();
    return playlist.includes("2.mp4");
  });
}
