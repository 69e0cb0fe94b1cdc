import assert from "node:assert/strict";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import path from "node:path";
import { test } from "node:test";
import { computeCertificateHashes } from "../src/transport/certificate-hashes";
import { DialLimiter } from "../src/transport/dial-limiter";
import { FrameAssembler } from "../src/transport/webtransport";
import { type Cluster, FRAME_RATE } from "./support/cluster";
import { describeSuite, testInBothBrowsers, testPlayer } from "./support/fixture";
import { serveDirectory } from "./support/site";
import { waitUntil } from "./support/wait";

const KEY = "ryjvg2oambj5pxqiavb5z432arcc5x6ivszwsukwbvldaoxrcjbq";
const DAY_MS = 86_400_000;

describeSuite("webtransport", () => {
  testInBothBrowsers(
    "an HTTPS page plays, fails over and follows a raid without WebSocket",
    async ({ cluster, player }) => {
      await cluster.restart("--browser-transports webtransport");
      const target = await cluster.generateIdentity("target.key");
      const { rtmpUrl } = await cluster.startPublisher("--identity target.key");
      cluster.startEncoder(await cluster.encodeClip({ clipId: 2 }), rtmpUrl);
      const { link } = await cluster.startBroadcast();
      assert.doesNotMatch(link, /wss?:/);
      await cluster.runCommand(`openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes
        -subj /CN=127.0.0.1 -keyout key.pem -out cert.pem`);
      const readPem = (name: string) => readFileSync(path.join(cluster.directory, name));
      const tls = { cert: readPem("cert.pem"), key: readPem("key.pem") };
      await player.page.goto(`${await serveDirectory(await exportSite(cluster), tls)}#${link}`);
      await player.waitForFrames();

      const source = await waitUntil("a single source", async () => {
        const readCount = (relay: Cluster["relays"][0]) => cluster.readMetric(relay, "viewers");
        const counts = await Promise.all(cluster.relays.map(readCount));
        const sources = cluster.relays.filter((_, index) => counts[index]! > 0);
        return sources.length === 1 ? sources[0] : undefined;
      });
      assert.ok((await cluster.readMetric(source, "webtransport_sessions")) > 0);
      await cluster.killRelay(source);
      // More than the buffer holds.
      await player.waitForFrames({ count: 3 * FRAME_RATE });

      await cluster.runCommand(
        `gust raid ${target} --network network.toml --identity identity.key`,
      );
      await player.waitForFrames({ clipId: 2 });
      await player.assertFramesInOrder();
    },
  );

  testInBothBrowsers("keeps asking for its relays in an outage", async (fixture) => {
    const { cluster, player, openLink } = fixture;
    await cluster.restart("--browser-transports webtransport");
    await player.page.addInitScript(`if (isSecureContext) {
      window.attempts = [];
      window.WebTransport = new Proxy(WebTransport, {
        construct(target, parameters) {
          const [session, attempt] = [new target(...parameters), { unixMs: Date.now() }];
          attempts.push(attempt);
          session.ready.catch(() => (attempt.result = "failed"));
          return session;
        },
      });
      const { setConfiguration } = RTCPeerConnection.prototype;
      RTCPeerConnection.prototype.setConfiguration = function (config) {
        const attempt = { unixMs: Date.now(), isProbe: true };
        if (config.iceServers) attempts.push(attempt);
        this.addEventListener("icecandidate", ({ candidate }) => {
          if (candidate?.type === "srflx") attempt.result = "answered";
        });
        setConfiguration.call(this, config);
      };
    }`);
    const readAttempts = () =>
      player.page.evaluate<{ unixMs: number; result?: string; isProbe?: true }[]>("attempts");
    await openLink((await cluster.startBroadcast()).link);
    await player.waitForFrames({ count: 1 });
    await Promise.all(cluster.relays.map((relay) => cluster.killRelay(relay)));
    await player.page.evaluate("attempts.length = 0");
    await waitUntil("15 attempts", async () => (await readAttempts()).length >= 15);
    await Promise.all(cluster.relays.map((relay) => cluster.restartRelay(relay)));
    await player.waitForFrames();
    const attempts = await readAttempts();
    const intervals = attempts.slice(1, 15).map(({ unixMs }, i) => unixMs - attempts[i]!.unixMs);
    assert.ok(Math.max(...intervals) < 10_000, intervals.join());
    if (!player.isChromium) return;
    assert.ok(attempts.filter(({ result }) => result === "failed").length <= 7);
    assert.ok(attempts.slice(0, 15).some(({ isProbe }) => isProbe));
    // A dial without a probe can be the first to succeed, so a probe of this test checks the relay's answer.
    await player.page.evaluate(`{
      window.prober = new RTCPeerConnection();
      prober.createDataChannel("");
      prober.setConfiguration({ iceServers: [{ urls: "stun:${cluster.relays[0]!.address}" }] });
      void prober.setLocalDescription();
    }`);
    await waitUntil("an answered probe", async () =>
      (await readAttempts()).some(({ result }) => result === "answered"),
    );
  });

  testPlayer("a browser without UDP turns to the WebSocket relays", async ({ cluster, player }) => {
    const { link } = await cluster.startBroadcast();
    const site = await exportSite(cluster);
    // Silent relays whose capacity ranks them before the five that have WebSocket.
    const dialledPorts = new Set<number>();
    const lines = await Promise.all(
      Array.from({ length: 100 }, async (_, index) => {
        const socket = createSocket("udp4").unref();
        await once(socket.bind(0, "127.0.0.1"), "listening");
        const { port } = socket.address();
        socket.on("message", () => dialledPorts.add(port));
        return `wt://127.0.0.1:${port}/${KEY} ${index.toString(16)} 100\n`;
      }),
    );
    const list = path.join(site, "seeds.txt");
    writeFileSync(list, readFileSync(list, "utf8").replace(/ \d+$/gm, " 1") + lines.join(""));
    const nativeLink = /^.*?&relay=[^&]*/.exec(link)![0];
    await player.page.goto(`${await serveDirectory(site)}#${nativeLink}`);
    await player.waitForFrames();
    assert.ok(dialledPorts.size >= 1 && dialledPorts.size <= 5, `${dialledPorts.size} dials`);
  });
});

async function exportSite(cluster: Cluster): Promise<string> {
  await cluster.runCommand("gust player export --network network.toml --output site");
  return path.join(cluster.directory, "site");
}

test("a key gives the relay's certificate hash on either side of a wrong clock", async () => {
  for (const errorMs of [-3 * DAY_MS, 0, 3 * DAY_MS]) {
    const hashes = await computeCertificateHashes(KEY, 1_800_000_000_000 + errorMs);
    const expected = "9c5193b9fb74c566c38c95fc7703dfd0df847239cbcae198f70e2589f279ea77";
    assert.ok(hashes.some((hash) => Buffer.from(hash).toString("hex") === expected));
  }
});

test("frames are the same wherever the stream is split, and a long one is not buffered", () => {
  const frames = [
    [2, 0, 0, 0, 7, 8],
    [0, 0, 0, 0],
    [1, 0, 0, 0, 9],
    [255, 255, 255, 255],
  ];
  const bytes = Uint8Array.from(frames.flat());
  for (let size = 1; size <= bytes.length; size++) {
    const [assembler, output] = [new FrameAssembler(), [] as number[][]];
    for (let offset = 0; offset < bytes.length; offset += size)
      for (const frame of assembler.push(bytes.subarray(offset, offset + size)))
        output.push([...frame]);
    assert.deepEqual(output, frames);
  }
});

test("an outage costs few dials, and a dial follows the answer to a probe", async (context) => {
  context.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  context.mock.method(performance, "now", () => Date.now());
  /** Returns the seconds at which dials started, while the viewer asked for one every 100 ms. */
  const runDials = async (
    seconds: number,
    getAddress: (index: number) => string,
    { hasInput = false, answerSecond = Infinity, returnSecond = Infinity },
  ) => {
    const [startMs, startSeconds] = [Date.now(), [] as number[]];
    const getSecond = () => (Date.now() - startMs) / 1000;
    const limiter = new DialLimiter((_, handleAnswer) => {
      if (getSecond() >= answerSecond) queueMicrotask(handleAnswer);
      return () => undefined;
    });
    const start = () =>
      Promise.resolve(startSeconds[startSeconds.push(getSecond()) - 1]! >= returnSecond);
    for (let index = 0; index < seconds * 10; index++) {
      const dial = { address: getAddress(index), start, reject: () => undefined };
      if (hasInput) limiter.recordInput();
      limiter.add(dial);
      for (let turn = 0; turn < 5; turn++) await Promise.resolve();
      context.mock.timers.tick(100);
      limiter.remove(dial);
    }
    return startSeconds;
  };
  const getNewAddress = (index: number) => `relay-${index}`;
  for (const hasInput of [false, true]) {
    const failures = await runDials(900, getNewAddress, { hasInput });
    // Chromium's delay stays under a second, and a browser without WebRTC keeps dialling.
    assert.ok(failures.every((second, index) => second - (failures[index - 7] ?? -300) >= 300));
    assert.ok(
      [...failures, 900].every((second, index) => second - (failures[index - 1] ?? 0) < 200),
    );
  }
  const recovery = { answerSecond: 600, returnSecond: 600 };
  const dials = await runDials(601, getNewAddress, recovery);
  assert.equal(dials.filter((second) => second >= 600).length, 10);
  // It answers every probe, and no dial.
  const lies = await runDials(300, () => "relay-0", { hasInput: true, answerSecond: 0 });
  assert.ok(lies.length <= 4, lies.join());
});
