// Measures the delay from an encoder's input to the browser's picture, and the freezes, by a clock that is
// drawn into the frames. The systems alternate, with new processes for each run.
// Usage: scripts/compare-latency [--systems LIST] [--rounds N] [--seconds N] [--sound] [--lossy]

import { type ChildProcess, spawn } from "node:child_process";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { parseArgs } from "node:util";
import type { Page } from "playwright-core";
import { Cluster } from "./support/cluster";
import { type Service, SYSTEMS } from "./support/live-systems";
import { launchBrowser } from "./support/player-page";
import { waitUntil } from "./support/wait";

const [WIDTH, HEIGHT] = [640, 360];
/** Against a 60 Hz display, the phase of a frame passes every value in 17 s. */
const FRAME_RATE = 30_000 / 1001;
/** The top rows show the Unix milliseconds modulo 2 to the power of this. */
const BIT_COUNT = 20;
const WARM_UP_MS = 5000;
/** WebRTC's definition of a freeze: an interval that exceeds the usual one by 150 ms. */
const MIN_FREEZE_MS = 1000 / FRAME_RATE + 150;
const LOSSY_PATH_SCRIPT = fileURLToPath(new URL("support/lossy_path.py", import.meta.url));

const { values: options } = parseArgs({
  options: {
    systems: { type: "string", default: Object.keys(SYSTEMS).join() },
    rounds: { type: "string", default: "3" },
    seconds: { type: "string", default: "17" },
    sound: { type: "boolean", default: false },
    lossy: { type: "boolean", default: false },
    /** Further options for libx264, as in `--encoder='-bf 2'`. */
    encoder: { type: "string", default: "" },
  },
});

/** Writes each frame to ffmpeg at the time that it shows. A tone is generated in step with the frames. */
function startEncoder({ output, audioCodec }: Service): ChildProcess {
  const sound = options.sound ? `-f lavfi -i sine=r=48000 -ac 2 -c:a ${audioCodec}` : "";
  const command = `-v error -probesize 32 -analyzeduration 0 -f rawvideo -pix_fmt yuv420p
    -s ${WIDTH}x${HEIGHT} -r 30000/1001 -i - ${sound} -c:v libx264 -preset ultrafast -tune zerolatency
    -threads 1 -g 60 -b:v 1M -maxrate 1M -bufsize 250k ${options.encoder} -flush_packets 1 ${output}`;
  const encoder = spawn("ffmpeg", command.split(/\s+/), { stdio: ["pipe", "ignore", "inherit"] });
  encoder.stdin.on("error", () => undefined);
  const texture = Buffer.from(
    Array.from({ length: 2 * WIDTH * HEIGHT }, (_, index) => 96 + (((index * index) >> 9) % 64)),
  );
  void (async () => {
    for (let [index, startMs] = [0, performance.now()]; encoder.stdin.writable; index++) {
      const frame = Buffer.alloc(WIDTH * HEIGHT * 1.5, 128);
      texture.copy(frame, 0, (index * 641) % (WIDTH * HEIGHT));
      frame.fill(128, WIDTH * HEIGHT);
      await sleep(startMs + (index * 1000) / FRAME_RATE - performance.now());
      const [clock, bitWidth] = [Date.now() % 2 ** BIT_COUNT, WIDTH / BIT_COUNT];
      for (let offset = 0; offset < 32 * WIDTH; offset += bitWidth)
        frame.fill(
          (clock >> ((offset % WIDTH) / bitWidth)) & 1 ? 235 : 16,
          offset,
          offset + bitWidth,
        );
      encoder.stdin.write(frame);
    }
  })();
  return encoder;
}

/** Records the time and the age of each new picture, after each paint. */
async function recordPictures(page: Page): Promise<() => Promise<[number, number][]>> {
  const pictures = await page.evaluateHandle(
    ([width, height, bitCount]) => {
      const pictures: [timeMs: number, ageMs: number][] = [];
      const context = new OffscreenCanvas(width, 1).getContext("2d", { willReadFrequently: true })!;
      const root = document.querySelector("gust-player")?.shadowRoot ?? document;
      const channel = new MessageChannel();
      let previous = -1;
      channel.port1.onmessage = () => {
        const timeMs = Date.now();
        requestAnimationFrame(() => channel.port2.postMessage(0));
        const source = [
          ...root.querySelectorAll<HTMLCanvasElement & HTMLVideoElement>("canvas, video"),
        ].find((element) => (element.videoHeight ?? element.height) === height);
        if (!source) return;
        context.drawImage(source, 0, 16, width, 1, 0, 0, width, 1);
        const { data } = context.getImageData(0, 0, width, 1);
        let clock = 0;
        for (let bit = 0; bit < bitCount; bit++)
          clock |= Number(data[4 * (bit + 0.5) * (width / bitCount)]! > 127) << bit;
        if (clock !== previous && clock > 0)
          pictures.push([timeMs, (timeMs - clock) % 2 ** bitCount]);
        previous = clock;
      };
      channel.port2.postMessage(0);
      return pictures;
    },
    [WIDTH, HEIGHT, BIT_COUNT] as const,
  );
  return () => pictures.jsonValue();
}

async function measureSystem(name: string): Promise<string> {
  const [cluster, browser] = [new Cluster(), await launchBrowser()];
  let encoder;
  try {
    const page = await browser.newPage();
    const service = await SYSTEMS[name]!(cluster, page);
    if (options.lossy)
      await cluster
        .spawnProcess(`python3 -B ${LOSSY_PATH_SCRIPT} ${service.viewerPorts.join(" ")}`)
        .waitForLog(/ready/);
    encoder = startEncoder(service);
    await sleep(3000);
    await page.goto(service.pageUrl);
    // A key press allows sound.
    await page.keyboard.press("x");
    const readPictures = await recordPictures(page);
    const [firstMs] = await waitUntil("a picture", async () => (await readPictures())[0]);
    await sleep(WARM_UP_MS + Number(options.seconds) * 1000);
    const [endMs, pictures] = [Date.now(), await readPictures()];
    const times = [...pictures.map(([timeMs]) => timeMs), endMs];
    const intervals = times.slice(1).map((timeMs, index) => timeMs - times[index]!);
    const freezes = intervals.filter((intervalMs) => intervalMs > MIN_FREEZE_MS);
    const steady = pictures.filter(([timeMs]) => timeMs > firstMs + WARM_UP_MS);
    const ages = steady.map(([, ageMs]) => ageMs).sort((first, second) => first - second);
    const [p50, p95, p99] = [0.5, 0.95, 0.99].map((share) => ages[Math.floor(share * ages.length)]);
    return `p50 ${p50} ms, p95 ${p95}, p99 ${p99}, ${ages.length} pictures, freezes [${freezes.join()}] ms`;
  } catch (error) {
    console.error(cluster.formatLogs());
    throw error;
  } finally {
    encoder?.kill("SIGKILL");
    await Promise.all([browser.close(), cluster.stop()]);
  }
}

for (let round = 0; round < Number(options.rounds); round++)
  for (const name of options.systems.split(","))
    console.log(`${name.padEnd(14)} ${await measureSystem(name)}`);
