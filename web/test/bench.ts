// Measures link to first picture, and RTMP arrival to display, outside the player: a proxy
// timestamps each frame's arrival, and a barcode identifies the frame on screen.
// Usage: npm run bench -- [KEYFRAME_INTERVAL_FRAMES] [PART_DURATION]

import { readFileSync } from "node:fs";
import path from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { Cluster } from "./support/cluster";
import { launchBrowser, PlayerPage } from "./support/player-page";
import { DelayProxy } from "./support/proxy";

const JOIN_COUNT = 10;
const STEADY_SECONDS = 30;
const SIGNATURE_LENGTH = 48;

/** Returns the first bytes of each video frame's tag body in an FLV file. */
function readFrameSignatures(file: Buffer): Buffer[] {
  const signatures = [];
  for (let offset = 13; offset < file.length; offset += 15 + file.readUIntBE(offset + 1, 3)) {
    const body = file.subarray(offset + 11, offset + 11 + SIGNATURE_LENGTH);
    if (file[offset] === 9 && body[1] === 1) signatures.push(body);
  }
  return signatures;
}

/** Returns the arrival times by frame index, which fill as `proxy` forwards the clip. */
function recordArrivals(proxy: DelayProxy, signatures: Buffer[]): number[] {
  const arrivalTimes: number[] = [];
  let pending = Buffer.alloc(0);
  proxy.handleClientData = (data) => {
    pending = Buffer.concat([pending, data]);
    for (const signature of signatures.slice(arrivalTimes.length)) {
      const offset = pending.indexOf(signature);
      if (offset < 0) return;
      arrivalTimes.push(Date.now());
      pending = pending.subarray(offset + 1);
    }
  };
  return arrivalTimes;
}

function summarizeValues(values: number[]): string {
  const sorted = values.toSorted((first, second) => first - second);
  const getQuantile = (share: number) => sorted[Math.ceil(share * sorted.length) - 1];
  return `p50 ${getQuantile(0.5)} ms, p99 ${getQuantile(0.99)} ms, max ${getQuantile(1)} ms (n = ${sorted.length})`;
}

const [keyframeInterval = "60", partDuration = "200ms"] = process.argv.slice(2);
const cluster = new Cluster();
const browser = await launchBrowser();
try {
  const options = `-g ${keyframeInterval} -b:v 1850k -maxrate 1850k -bufsize 1850k`;
  const clipFile = await cluster.encodeClip({ size: [1280, 720], seconds: 120, options });
  await cluster.start();
  await cluster.generateIdentity();
  const { link, rtmpUrl } = await cluster.startPublisher(
    `--identity identity.key --part-duration ${partDuration}`,
  );
  const proxy = new DelayProxy(rtmpUrl);
  const arrivalTimes = recordArrivals(
    proxy,
    readFrameSignatures(readFileSync(path.join(cluster.directory, clipFile))),
  );
  cluster.startEncoder(clipFile, await proxy.listen());
  const playerUrl = await cluster.servePlayer(link);
  await sleep(4000);

  const joinTimes = [];
  const latencies = [];
  let underrunCount = 0;
  for (let index = 0; index < JOIN_COUNT; index++) {
    // Each page has a new browser context, so nothing is cached.
    const player = await PlayerPage.create(browser);
    const startMs = Date.now();
    await player.page.goto(playerUrl);
    await player.waitForFrames({ count: 1 });
    await sleep(1000 * (index === 0 ? STEADY_SECONDS : 2));
    const { frames, underrunTimes } = await player.readRecording();
    joinTimes.push(frames[0]!.unixMs - startMs);
    latencies.push(...frames.map((frame) => frame.unixMs - arrivalTimes[frame.index]!));
    underrunCount += underrunTimes.length;
    await player.page.close();
  }
  console.log(`link to first picture:   ${summarizeValues(joinTimes)}`);
  console.log(`RTMP arrival to display: ${summarizeValues(latencies)}`);
  console.log(`underruns: ${underrunCount}`);
} finally {
  await Promise.all([browser.close(), cluster.stop()]);
}
