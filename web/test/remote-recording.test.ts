import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import path from "node:path";
import { fileURLToPath } from "node:url";
import { describeSuite, testPlayer } from "./support/fixture";
import { waitUntil } from "./support/wait";

const DIST_DIRECTORY = fileURLToPath(new URL("../dist", import.meta.url));
/** A read of the whole recording starts here. */
const HEADER_LENGTH = 9;
const CONTENT_TYPES: Record<string, string> = { ".html": "text/html", ".js": "text/javascript" };

/** Serves the player and `recordings`, and adds the start of each range to `starts`. Returns the base URL. */
async function serveRecordings(
  recordings: Record<string, Buffer>,
  starts: number[] = [],
): Promise<string> {
  const server = createServer((request, response) => {
    const name = path.basename(request.url!);
    const content = recordings[name];
    if (name === "missing.gust" || name === "favicon.ico") return response.writeHead(404).end();
    if (name === "whole.gust") return response.end(content);
    response.setHeader("Content-Type", CONTENT_TYPES[path.extname(name)] ?? "text/css");
    if (!content) return response.end(readFileSync(path.join(DIST_DIRECTORY, name)));
    const range = /(\d+)-(\d*)/.exec(request.headers.range ?? "");
    // A whole response has its compressed length.
    if (!range) return response.writeHead(200, { "Content-Length": content.length >> 1 }).end();
    const [first, last] = [Number(range[1]), range[2] ? Number(range[2]) : content.length];
    const body = content.subarray(first, last + 1);
    starts.push(first);
    // Another origin does not expose this header.
    if (name !== "compressed.gust")
      response.setHeader("Content-Range", `bytes ${first}-${last}/${content.length}`);
    response.writeHead(206, { "Content-Length": body.length }).end(body);
  });
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}/`;
}

describeSuite("remote recordings", () => {
  testPlayer("seeks with range requests, and stops at a forged part", async (fixture) => {
    const { cluster, player } = fixture;
    const { page } = player;
    await cluster.generateIdentity();
    const [{ publisher, rtmpUrl }, clipFile] = await Promise.all([
      cluster.startPublisher("--identity identity.key --record show.gust"),
      cluster.encodeClip({
        seconds: 12,
        options: "-g 15 -b:v 4M -minrate 4M -maxrate 4M -bufsize 1M -x264-params nal-hrd=cbr",
      }),
    ]);
    await cluster.startEncoder(clipFile, rtmpUrl).exited;
    await publisher.waitForDisconnects();
    await publisher.stop("SIGINT");
    const show = readFileSync(path.join(cluster.directory, "show.gust"));
    const forged = Buffer.from(show);
    forged[Math.floor(show.length / 5)]! ^= 1;

    const starts: number[] = [];
    const url = await serveRecordings(
      {
        "show.gust": show,
        "whole.gust": show,
        "compressed.gust": show,
        "forged.gust": forged,
        "cut.gust": show.subarray(0, -1),
      },
      starts,
    );
    const openName = (name: string) => page.goto(`${url}index.html#${url}${name}`);
    const waitForError = (reason: string) =>
      waitUntil(reason, async () => (await player.readStatus()).reason === reason);

    await openName("show.gust");
    await player.waitForFrames({ state: "file", count: 15, startMs: 0 });
    const { last } = (await player.readStatus()).timeline!;
    await page.evaluate(() => document.querySelector("gust-player")!.pause());
    await waitUntil("the last range", () => starts.length > 5);
    starts.length = 0;
    const startMs = await page.evaluate((seconds) => {
      const element = document.querySelector("gust-player")!;
      element.seekTo(seconds);
      element.play();
      return Date.now();
    }, last - 1);
    await waitUntil("a frame near the end", async () =>
      (await player.readRecording()).frames.find((it) => it.unixMs > startMs && it.index > 330),
    );
    await player.waitForState("file");
    await waitUntil("the end", async () => (await player.readStatus()).isPaused);
    assert.ok(starts.length > 0 && !starts.includes(HEADER_LENGTH), starts.join());

    await openName("forged.gust");
    await waitForError("invalid_file");
    await openName("missing.gust");
    await waitForError("download_failed");
    await openName("whole.gust");
    await player.waitForState("file");
    await openName("cut.gust");
    await waitForError("invalid_file");
    await openName("compressed.gust");
    await player.waitForState("file");
    assert.equal((await player.readStatus()).timeline!.last, last);
  });

  testPlayer("reports a gap in the highest rendition", async ({ cluster, player }) => {
    await cluster.generateIdentity();
    const { publisher, rtmpUrl } = await cluster.startPublisher(
      "--identity identity.key --record show.gust",
    );
    const encoder = fileURLToPath(new URL("support/stopping_encoder.py", import.meta.url));
    await cluster.runCommand(`python3 -B ${encoder} ${rtmpUrl}`);
    await publisher.waitForDisconnects();
    await publisher.stop("SIGINT");
    const url = await serveRecordings({
      "show.gust": readFileSync(path.join(cluster.directory, "show.gust")),
    });
    await player.page.goto(`${url}index.html#${url}show.gust`);
    await player.waitForNotice(/^Gap: [4-6] s missing/);
  });
});
