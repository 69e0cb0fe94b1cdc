import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import path from "node:path";
import type { Cluster, RelayEntry } from "./support/cluster";
import { describeSuite, type Fixture, testPlayer } from "./support/fixture";
import { interposeProxies } from "./support/proxy";
import { waitUntil } from "./support/wait";

/** The documented time that silent relays have to report the retirement of an identity key. */
const SLOW_LINK_TIMEOUT_MS = 2500;
const REVOKE_COMMAND = "gust key revoke --identity identity.key --network network.toml";

describeSuite("key gate", () => {
  testPlayer("uses no video, title or raid of an exported key on one answer", async (fixture) => {
    const { cluster, player, openLink } = fixture;
    const [colluder, honest] = [cluster.relays[0]!, cluster.relays.slice(1)];
    await cluster.restartRelay(colluder, "gust-lab relay --behaviours ignore_control");
    await waitUntil("the colluder's start", () =>
      fetch(`http://${colluder.admin_address}/readyz`).then(
        ({ ok }) => ok,
        () => false,
      ),
    );
    const target = await cluster.generateIdentity("target.key");
    const { channel, rtmpUrl, publisher } = await publishWithSessionKey(cluster, "--title Show");
    cluster.startEncoder(await cluster.encodeClip(), rtmpUrl);
    await publisher.waitForMedia(0);
    const proxies = await interposeProxies(player.page, honest);
    proxies.forEach((proxy) => proxy.setOffline(true));
    const assertKeyUnused = async () => {
      const status = await player.readStatus();
      assert.deepEqual([status.channel, status.raidChannel], [channel, undefined]);
      assert.ok(!status.title, status.title);
      assert.equal(await player.readLastFrame(), undefined);
    };

    await openLink(channel, "--network network.toml");
    await waitUntil(
      "the reason `unconfirmed`",
      async () => (await player.readStatus()).reason === "unconfirmed",
    );
    await cluster.runCommand(
      `gust raid ${target} --force --network network.toml --session-key session.key`,
    );
    await publisher.waitForFurtherMedia(5);
    await assertKeyUnused();

    await cluster.runCommand(`${REVOKE_COMMAND} --session-key session.key`);
    proxies.forEach((proxy) => proxy.setOffline(false));
    await player.waitForState("revoked");
    await assertKeyUnused();
  });

  testPlayer("plays the identity key on one answer only after the timeout", async (fixture) => {
    const { cluster, player, openLink } = fixture;
    const { link } = await cluster.startBroadcast();
    const proxies = await interposeProxies(player.page, cluster.relays.slice(1));
    proxies.forEach((proxy) => proxy.holdData());
    await openLink(link, "--network network.toml");
    const { unixMs } = await player.waitForFrames({ count: 1, startMs: 0 });
    // No dial precedes the verifier's download, so a slow machine can only raise the delay.
    const loadedMs = await player.page.evaluate(() => {
      const entries = performance.getEntriesByType("resource") as PerformanceResourceTiming[];
      return (
        performance.timeOrigin + entries.find(({ name }) => name.includes("wasm"))!.responseEnd
      );
    });
    assert.ok(unixMs - loadedMs >= SLOW_LINK_TIMEOUT_MS, `played after ${unixMs - loadedMs} ms`);
  });

  for (const transport of ["websocket", "webtransport"]) {
    testPlayer(`learns of a retirement from full relays over ${transport}`, async (fixture) => {
      const { cluster, player } = fixture;
      await cluster.restart(`--browser-transports ${transport}`);
      const channel = await cluster.generateIdentity();
      await cluster.runCommand(`${REVOKE_COMMAND} --retire-channel`);
      await openOnFullRelays(fixture, channel);
      await player.waitForReason("retired", "Channel retired");
    });

    testPlayer(`learns of a conflict from full relays over ${transport}`, async (fixture) => {
      const { cluster, player } = fixture;
      await cluster.restart(`--browser-transports ${transport}`);
      const { channel, rtmpUrl, publisher } = await publishWithSessionKey(cluster);
      cluster.startEncoder(await cluster.encodeClip(), rtmpUrl);
      await publisher.waitForMedia(2);
      await cluster.runCommand(
        "gust-lab equivocate --network network.toml --session-key session.key",
      );
      await publisher.waitForLog(/compromised|conflict/i);
      await publisher.stop("SIGKILL");
      await openOnFullRelays(fixture, channel);
      await player.waitForState("compromised");
    });
  }
});

async function publishWithSessionKey(cluster: Cluster, options = "") {
  const channel = await cluster.generateIdentity();
  await cluster.runCommand(
    "gust key delegate --identity identity.key --valid-for 1h --output session.key",
  );
  return { channel, ...(await cluster.startPublisher(`--session-key session.key ${options}`)) };
}

/** Restarts the relays with a limit that their links to each other exceed, and opens `channel`. */
async function openOnFullRelays({ cluster, player }: Fixture, channel: string): Promise<void> {
  const url = await cluster.servePlayer(channel, "--network network.toml");
  const readCount = (relay: RelayEntry, name: string) =>
    cluster.readMetric(relay, name).catch(() => 0);
  for (const relay of cluster.relays) {
    const file = path.resolve(cluster.directory, relay.config);
    writeFileSync(
      file,
      readFileSync(file, "utf8").replace(/^connections = .*/m, "connections = 1"),
    );
    await cluster.restartRelay(relay);
    assert.equal(
      await waitUntil("the relay's start", () => readCount(relay, "connection_limit")),
      1,
    );
  }
  for (const relay of cluster.relays)
    await waitUntil("a full relay", () => readCount(relay, "connections"));
  await player.page.goto(url);
}
