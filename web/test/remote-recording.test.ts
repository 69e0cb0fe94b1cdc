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
    const server = createServer((request, response) => {
      const name = path.basename(request.url!);
      const content = { "forged.gust": forged, "cut.gust": show.subarray(0, -1) }[name] ?? show;
      const [, first, last] = (/(\d+)-(\d+)/.exec(request.headers.range ?? "") ?? []).map(Number);
      if (name === "missing.gust" || name === "favicon.ico") return response.writeHead(404).end();
      if (name === "whole.gust") return response.end(show);
      response.setHeader("Content-Type", CONTENT_TYPES[path.extname(name)] ?? "text/css");
      if (!name.endsWith(".gust"))
        return response.end(readFileSync(path.join(DIST_DIRECTORY, name)));
      if (name === "compressed.gust") {
        // As from another origin, there is no `Content-Range`. A whole response has its compressed length.
        const range = /(\d+)-(\d*)/.exec(request.headers.range ?? "");
        if (!range) return response.writeHead(200, { "Content-Length": show.length >> 1 }).end();
        const body = show.subarray(Number(range[1]), Number(range[2] || show.length) + 1);
        return response.writeHead(206, { "Content-Length": body.length }).end(body);
      }
      starts.push(first!);
      response.writeHead(206, { "Content-Range": `bytes ${first}-${last}/${content.length}` });
      response.end(content.subarray(first, last! + 1));
    });
    await once(server.listen(0, "127.0.0.1").unref(), "listening");
    const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}/`;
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
});
