// Measures a 6 Mbit/s channel with three qualities through a link that the kernel shapes.
// It changes the loopback device, so `npm run bench-renditions` gives it its own network namespace.

import { setTimeout as sleep } from "node:timers/promises";
import { Cluster } from "./support/cluster";
import { launchBrowser, PlayerPage } from "./support/player-page";
import { waitUntil } from "./support/wait";

const [steadySeconds = 300, cycleCount = 5, joinCount = 5] = process.argv.slice(2).map(Number);
const SOURCE_WIDTH = 1280;
/** A longer interval between two frames is a freeze. */
const MIN_FREEZE_MS = 150;

const cluster = new Cluster();
const runCommands = async (...commands: string[]) => {
  for (const command of commands) await cluster.runCommand(command);
};
const setRate = (mbit: number) =>
  runCommands(
    `tc qdisc replace dev lo parent 1:3 handle 2: tbf rate ${mbit}mbit burst 4kb latency 100ms`,
  );

// The first command fails outside a new namespace, where the device has an address already.
await runCommands(
  "ip address add 127.0.0.1/8 dev lo",
  "ip link set lo up mtu 1500 gso_max_size 1500",
);
const browser = await launchBrowser();
try {
  await cluster.start();
  await cluster.generateIdentity();
  const options = "-preset ultrafast -b:v 6M -maxrate 6M -bufsize 3M -x264-params nal-hrd=cbr";
  const clip = await cluster.encodeClip({ size: [SOURCE_WIDTH, 720], seconds: 20, options });
  const { link, rtmpUrl } = await cluster.startPublisher(
    "--identity identity.key --renditions 480p,360p",
  );
  cluster.spawnProcess(`ffmpeg -v error -re -stream_loop -1 -i ${clip} -c copy -f flv ${rtmpUrl}`);
  const url = await cluster.servePlayer(link);
  await runCommands(
    "tc qdisc add dev lo root handle 1: htb",
    "tc class add dev lo parent 1: classid 1:3 htb rate 1gbit",
    ...[url, ...cluster.relays.map((relay) => relay.browser_url)].map(
      (source) =>
        `tc filter add dev lo parent 1: protocol ip u32 match ip sport ${new URL(source).port} 0xffff flowid 1:3`,
    ),
  );
  await setRate(1.5);
  await sleep(4000);

  const joinChannel = async () => {
    const player = await PlayerPage.create(browser);
    const startMs = Date.now();
    await player.page.goto(url);
    await player.waitForFrames({ count: 1 });
    const { frames, states } = await player.readRecording();
    const liveMs = Math.max(
      states.find(({ state }) => state === "live")!.unixMs,
      frames[0]!.unixMs,
    );
    console.log(`cold join at 1.5 Mbit/s: live with a picture after ${liveMs - startMs} ms`);
    return { player, liveMs };
  };
  for (let index = 1; index < joinCount; index++) {
    await (await joinChannel()).player.page.context().close();
    await sleep(1000 * Math.random());
  }
  const { player, liveMs } = await joinChannel();
  const describeInterval = async (startMs: number) => {
    // Reading the recording takes a while, which is no freeze.
    const endMs = Date.now();
    const { frames, states } = await player.readRecording();
    const times = [
      startMs,
      ...frames.map(({ unixMs }) => unixMs).filter((time) => time > startMs && time < endMs),
      endMs,
    ];
    const intervals = times.slice(1).map((time, index) => time - times[index]!);
    const freezes = intervals.filter((interval) => interval > MIN_FREEZE_MS);
    const changes = states.filter(({ unixMs }) => unixMs > startMs).map(({ state }) => state);
    const { rendition, delayMs } = await player.readStatus();
    return `freezes [${freezes.join()}] ms, state changes [${changes.join()}], then ${rendition} at ${delayMs} ms`;
  };
  const waitForFullQuality = (startMs: number) =>
    waitUntil("full quality", async () => {
      const frame = await player.readLastFrame();
      return frame?.width === SOURCE_WIDTH && frame.unixMs > startMs;
    });

  await sleep(steadySeconds * 1000);
  console.log(`${steadySeconds} s at 1.5 Mbit/s: ${await describeInterval(liveMs)}`);
  for (let cycle = 0; cycle < cycleCount; cycle++) {
    await setRate(20);
    let startMs = Date.now();
    await waitForFullQuality(startMs);
    console.log(`rise to 20 Mbit/s: full quality after ${Date.now() - startMs} ms`);
    await sleep(5000 + 700 * cycle);
    await setRate(1.5);
    startMs = Date.now();
    await sleep(10_000);
    console.log(`drop to 1.5 Mbit/s: ${await describeInterval(startMs)}`);
  }
} finally {
  await Promise.all([browser.close(), cluster.stop()]);
}
