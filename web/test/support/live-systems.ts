// The systems that bench-latency.ts compares, each with its own player and default settings.

import { writeFileSync } from "node:fs";
import path from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { buildSync } from "esbuild";
import type { Page } from "playwright-core";
import type { Cluster } from "./cluster";
import { serveDirectory } from "./site";

export interface Service {
  /** The output options of ffmpeg. */
  output: string;
  audioCodec: string;
  pageUrl: string;
  /** Where the browser gets the media. */
  viewerPorts: string[];
}

/** Has `bin/moq-relay`, `bin/moq`, `mediamtx/bin/mediamtx` and `node_modules/@moq/watch`. */
const PEER_DIRECTORY = process.env.PEER_DIRECTORY ?? "";
/** scripts/compare-latency provides a network namespace, in which every port is free. */
const [RTMP_PORT, RTSP_PORT, HTTP_PORT, MEDIA_PORT] = ["1935", "8554", "8889", "8189"];

const formatRtmpOutput = (url: string) => `-tcp_nodelay 1 -f flv ${url}`;

async function startGust(cluster: Cluster): Promise<Service> {
  await cluster.start();
  await cluster.generateIdentity();
  const options = `--identity identity.key ${process.env.PUBLISH_OPTIONS ?? ""}`;
  const { link, rtmpUrl } = await cluster.startPublisher(options);
  return {
    output: formatRtmpOutput(rtmpUrl),
    audioCodec: "aac",
    pageUrl: await cluster.servePlayer(link),
    viewerPorts: cluster.relays.map((relay) => new URL(relay.browser_url).port),
  };
}

async function startMoq(cluster: Cluster): Promise<Service> {
  const address = `127.0.0.1:${MEDIA_PORT}`;
  const url = `http://${address}/anon`;
  cluster.spawnProcess(`${PEER_DIRECTORY}/bin/moq-relay --listen ${address}
    --listen-tls-generate localhost --web-http-listen ${address} --auth-public **`);
  await sleep(1000);
  cluster.spawnProcess(`${PEER_DIRECTORY}/bin/moq --connect ${url}
    import --broadcast clock.hang rtmp --listen 127.0.0.1:${RTMP_PORT}`);
  await sleep(1000);
  buildSync({
    stdin: { contents: `import "@moq/watch/element"`, resolveDir: PEER_DIRECTORY },
    bundle: true,
    format: "esm",
    outfile: path.join(cluster.directory, "watch.js"),
  });
  writeFileSync(
    path.join(cluster.directory, "index.html"),
    `<script type="module" src="watch.js"></script>
     <moq-watch url="${url}" name="clock.hang"><canvas></canvas></moq-watch>`,
  );
  return {
    output: formatRtmpOutput(`rtmp://127.0.0.1:${RTMP_PORT}/live/clock`),
    audioCodec: "aac",
    pageUrl: await serveDirectory(cluster.directory),
    viewerPorts: [MEDIA_PORT],
  };
}

async function startMediaMtx(cluster: Cluster): Promise<Service> {
  writeFileSync(
    path.join(cluster.directory, "mediamtx.yml"),
    "webrtcAdditionalHosts: [127.0.0.1]\npaths:\n  clock:\n",
  );
  cluster.spawnProcess(`${PEER_DIRECTORY}/mediamtx/bin/mediamtx`);
  await sleep(1000);
  return {
    // WebRTC carries no AAC, and this ffmpeg sends no Opus over RTMP.
    output: `-f rtsp rtsp://127.0.0.1:${RTSP_PORT}/clock`,
    audioCodec: "libopus",
    pageUrl: `http://127.0.0.1:${HTTP_PORT}/clock/?muted=false`,
    viewerPorts: [MEDIA_PORT],
  };
}

export const SYSTEMS: Record<string, (cluster: Cluster, page: Page) => Promise<Service>> = {
  gust: startGust,
  "gust-mse": async (cluster, page) => {
    await page.addInitScript("delete window.VideoDecoder");
    return startGust(cluster);
  },
  "moq-relay": startMoq,
  mediamtx: startMediaMtx,
};
