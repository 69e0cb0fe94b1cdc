// The player's main paths in WebKitGTK, which shares Safari's engine but not its decoders.
// Usage: scripts/test-webkit BINARY_DIRECTORY

import assert from "node:assert/strict";
import { appendFileSync } from "node:fs";
import path from "node:path";
import { test } from "node:test";
import type { PlayerState } from "../src/status";
import { BARCODE, Cluster, FRAME_RATE } from "./support/cluster";
import { installRecorder } from "./support/recorder";
import { exportSecureSite } from "./support/site";
import { waitUntil } from "./support/wait";
import { WebKitPage } from "./support/webdriver";

test("plays live over wss, rewinds, and stops at a revocation", async (context) => {
  const [cluster, page] = [new Cluster(), await WebKitPage.launch()];
  context.after(() => Promise.all([page.close(), cluster.stop()]));
  const readRecording = () => page.runScript<Window["recording"]>("return window.recording");
  const waitForFrames = async (state: PlayerState, count: number) => {
    const startMs = Date.now();
    const frames = await waitUntil(`${count} frames in state ${state}`, async () => {
      const frames = (await readRecording()).frames.filter(
        (frame) => frame.state === state && frame.unixMs > startMs && frame.clipId === 1,
      );
      return frames.at(-1) && frames.at(-1)!.index >= frames[0]!.index + count ? frames : undefined;
    }).catch(async (error) => {
      console.error(await page.runScript(`return document.querySelector("gust-player").status`));
      throw error;
    });
    assert.ok(frames.length > 2, `${frames.length} frames were presented`);
    assert.ok(frames.every(({ index }, position) => index >= (frames[position - 1]?.index ?? 0)));
    return frames.at(-1)!;
  };
  await cluster.start();
  const siteUrl = await exportSecureSite(cluster);
  // A script that runs before the player's modules. tsx wraps each named function in a call of `__name`.
  appendFileSync(
    path.join(cluster.directory, "site/recorder.js"),
    `const __name = (value) => value; (${String(installRecorder)})(${JSON.stringify(BARCODE)});`,
  );
  appendFileSync(
    path.join(cluster.directory, "site/index.html"),
    `<script src="recorder.js"></script>`,
  );
  await cluster.generateIdentity();
  await cluster.runCommand(
    "gust key delegate --identity identity.key --valid-for 1h --output session.key",
  );
  const { link, rtmpUrl } = await cluster.startPublisher("--session-key session.key");
  cluster.startEncoder(await cluster.encodeClip(), rtmpUrl);

  await page.openUrl(`${siteUrl}#${link}`);
  const live = await waitForFrames("live", 11 * FRAME_RATE);
  await page.clickControl("rewind");
  assert.ok((await waitForFrames("rewind", FRAME_RATE)).index < live.index);
  await page.clickControl("live");
  assert.ok((await waitForFrames("live", FRAME_RATE)).index > live.index);
  await cluster.runCommand("gust key revoke --identity identity.key --network network.toml");
  await waitUntil(
    "the revocation",
    async () => (await readRecording()).states.at(-1)!.state === "revoked",
  );
  assert.equal(await page.runScript("return readBarcode().width"), 0);
});
