import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import path from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import type { Publisher } from "./support/cluster";
import { describeSuite, type Fixture, testInBothBrowsers, testPlayer } from "./support/fixture";
import { broadcastClips } from "./support/show";
import { waitUntil } from "./support/wait";

const [PART_TAG, STATEMENT_TAG, RECORD_TAG] = [0, 3, 5];

describeSuite("files", () => {
  testPlayer("reports an outage of the encoder, and what is not checked", async (fixture) => {
    const { cluster, player } = fixture;
    await player.page.setViewportSize({ width: 360, height: 740 });
    const secondClip = await cluster.encodeClip({ clipId: 2, seconds: 3 });
    const { link, publisher, rtmpUrl } = await cluster.startBroadcast({ seconds: 3 });
    await publisher.waitForDisconnects();
    await sleep(8000);
    cluster.startEncoder(secondClip, rtmpUrl);
    await publisher.waitForDisconnects(2);
    await publisher.stop("SIGINT");
    await fetchShow(fixture, link);
    await cluster.runCommand(`gust export show.gust --channel ${link} --output show.mp4`);
    for (const name of ["show.gust", "show.mp4"]) {
      await player.page.reload();
      await openFile(fixture, name);
      await player.waitForState("file");
      await player.page.evaluate(() =>
        Object.assign(document.querySelector("gust-player")!, { muted: true }).play(),
      );
      await player.waitForNotice(/^Gap: ([5-9]|\d\d+) s while the encoder was disconnected/);
      assert.equal(await player.page.innerText("#gaps"), "1 gap");
      const disclaimer = player.page.getByText(/Later revocations.* are not checked/);
      assert.equal((await disclaimer.innerText()).includes("C2PA"), name === "show.mp4");
      const { x, width } = (await disclaimer.boundingBox())!;
      assert.ok(x + width <= 360);
    }
  });

  testInBothBrowsers("reports a gap in the highest rendition, and plays on", async (fixture) => {
    const { cluster, player } = fixture;
    await cluster.generateIdentity();
    const { link, publisher, rtmpUrl } = await cluster.startPublisher();
    const encoder = fileURLToPath(new URL("support/stopping_encoder.py", import.meta.url));
    await cluster.runCommand(`python3 -B ${encoder} ${rtmpUrl}`);
    await publisher.waitForDisconnects();
    await publisher.stop("SIGINT");
    await fetchShow(fixture, link);
    await cluster.runCommand(`gust export show.gust --channel ${link} --output show.mp4`);
    for (const name of ["show.gust", "show.mp4"]) {
      await player.page.reload();
      await openFile(fixture, name);
      await player.waitForState("file");
      assert.equal((await player.readStatus()).gapCount, 1);
      await player.page.evaluate(() =>
        Object.assign(document.querySelector("gust-player")!, { muted: true }).play(),
      );
      await player.waitForNotice(/^Gap: [4-6] s missing/);
      await waitUntil("the video after the gap", async () => {
        const { timeline, state } = await player.readStatus();
        return state === "file" && timeline!.current > 8;
      });
    }
  });

  testInBothBrowsers("plays and seeks across changes of the audio format", async (fixture) => {
    const { cluster, player } = fixture;
    const clips = ["-ac 2", "-ac 6", "-ac 1 -ar 44100"].map((options, index) => ({
      clipId: index + 1,
      seconds: 3,
      options,
    }));
    const { link } = await broadcastClips(fixture, clips);
    await fetchShow(fixture, link);
    await cluster.runCommand(`gust export show.gust --channel ${link} --output show.mp4`);
    const waitForClips = (expected: string) =>
      waitUntil(`the clips ${expected}`, async () => {
        const { frames } = await player.readRecording();
        const clipIds = frames.map(({ clipId }) => clipId);
        return clipIds.filter((id, index) => id !== clipIds[index - 1]).join() === expected;
      });
    for (const name of ["show.gust", "show.mp4"]) {
      await player.page.reload();
      await openFile(fixture, name);
      await player.waitForState("file");
      const playFrom = (seconds?: number) =>
        player.page.evaluate((seconds) => {
          const element = Object.assign(document.querySelector("gust-player")!, { muted: true });
          if (seconds) element.seekTo(seconds);
          element.play();
        }, seconds);
      await playFrom();
      await waitForClips("1,2,3");
      await playFrom(4);
      await waitForClips("1,2,3,2,3");
      await player.waitForState("file");
    }
  });

  testPlayer("restarts a file of several audio formats from its start", async (fixture) => {
    const { player } = fixture;
    const clips = ["-ac 2", "-ac 6"].map((options, index) => ({
      clipId: index + 1,
      seconds: 3,
      options,
    }));
    await fetchShow(fixture, (await broadcastClips(fixture, clips)).link);
    await openFile(fixture, "show.gust");
    await player.waitForState("file");
    const runScript = (script: string) =>
      player.page.evaluate(`{ const player = document.querySelector("gust-player"); ${script}; }`);
    await runScript("player.muted = true; player.play()");
    await player.waitForFrames({ clipId: 2, state: "file", startMs: 0 });
    await waitUntil("the end", async () => (await player.readStatus()).isPaused);
    const startMs = Date.now();
    await runScript("player.play()");
    await player.waitForFrames({ clipId: 1, state: "file", startMs });
  });

  testPlayer("keeps a file when the element is moved", async (fixture) => {
    const { player } = fixture;
    await fetchShow(fixture, (await broadcastClips(fixture, [{ seconds: 3 }])).link);
    await openFile(fixture, "show.gust");
    await player.waitForState("file");
    await player.page.evaluate(() => document.body.append(document.querySelector("gust-player")!));
    await player.waitForState("file");
  });

  testPlayer("tells a whole show from a part and from a shortened one", async (fixture) => {
    const { cluster, player, openLink } = fixture;
    const { link } = await broadcastClips(fixture, [{ seconds: 6 }]);
    await openLink(link);
    await player.waitForState("ended");
    assert.ok(await player.page.getByText("Open a file").isVisible());
    const { first } = (await player.readStatus()).timeline!;
    await cluster.runCommand(`gust fetch ${link} --output whole.gust`);
    await cluster.runCommand(
      `gust fetch ${link} --from ${first} --to ${first + 3} --output part.gust`,
    );
    for (const [name, pattern] of [
      ["whole.gust", /It is the whole show/],
      ["part.gust", /no signed end/],
    ] as const) {
      await openFile(fixture, name);
      await player.page.locator("#disclaimer").getByText(pattern).waitFor();
    }
    const [whole, part] = await Promise.all(
      ["whole.gust", "part.gust"].map((name) => readFile(path.join(cluster.directory, name))),
    );
    await writeFile(path.join(cluster.directory, "short.gust"), appendShowEnd(part!, whole!));
    await openFile(fixture, "short.gust");
    await player.waitForReason("invalid_file", "Not verified");
    assert.match(await player.page.innerText("#overlay-cause"), /claims to be the whole show/);
  });

  testPlayer("tells a recording that is not video from a forged one", async (fixture) => {
    const { cluster, player } = fixture;
    await cluster.generateIdentity();
    const publisher = cluster.spawnProcess(
      "gust publish --network network.toml --identity identity.key --state-directory state --synthetic",
    );
    await publisher.waitForLog(/Live from/);
    await Promise.all([sleep(3000), publisher.waitForLog(/Registered/)]);
    await publisher.stop("SIGINT");
    await fetchShow(fixture, await publisher.waitForLog(/gust:\/\/\S+(?=\s)/));
    await openFile(fixture, "show.gust");
    await player.waitForState("error");
    assert.match(await player.page.innerText("#overlay"), /signatures are valid/);
  });

  testInBothBrowsers("verifies outside the page's thread if it can", async (fixture) => {
    const { player } = fixture;
    await fetchShow(fixture, (await broadcastClips(fixture, [{ seconds: 3 }])).link);
    for (const script of ["Blob.prototype.arrayBuffer = undefined", "Worker = undefined"]) {
      await player.page.reload();
      await player.page.evaluate(script);
      await openFile(fixture, "show.gust");
      await player.waitForState("file");
    }
  });

  testPlayer("refuses a recording whose key it knows to be revoked", async (fixture) => {
    const { cluster, player } = fixture;
    await cluster.generateIdentity();
    await cluster.runCommand(
      "gust key delegate --identity identity.key --valid-for 1h --output session.key",
    );
    const { link, rtmpUrl, publisher } = await cluster.startPublisher("--session-key session.key");
    cluster.startEncoder(await cluster.encodeClip({ seconds: 3 }), rtmpUrl);
    await publisher.waitForDisconnects();
    await publisher.stop("SIGINT");
    await fetchShow(fixture, link);
    await fixture.openLink(link);
    await revokeKeys(fixture);
    await player.page.evaluate(() => (location.hash = ""));
    await player.waitForState("idle");
    await openFile(fixture, "show.gust");
    await player.waitForReason("invalid_file", "Not verified");
    assert.match(await player.page.innerText("#overlay-cause"), /revoked/);
  });

  testPlayer(
    "plays a killed publisher's recording without its revoked last segment",
    async (fixture) => {
      const { cluster, player } = fixture;
      await cluster.generateIdentity();
      const clip = await cluster.encodeClip();
      const { link, publisher, rtmpUrl } = await cluster.startPublisher(
        "--identity identity.key --record show.gust",
      );
      cluster.startEncoder(clip, rtmpUrl);
      await publisher.waitForMedia(6);
      const file = path.join(cluster.directory, "show.gust");
      const content = await waitUntil("five recorded segments with video", async () =>
        truncateInUnvouchedSegment(await readFile(file), publisher),
      );
      await publisher.stop("SIGKILL");
      await writeFile(file, content);
      await fixture.openLink(link);
      await revokeKeys(fixture);
      await player.waitForState("revoked");
      await player.page.evaluate(() => (location.hash = ""));
      await player.waitForState("idle");
      await openFile(fixture, "show.gust");
      await player.waitForState("file");
    },
  );
});

/** Revokes the keys of the channel that the page watches, and waits until the browser has stored that. */
async function revokeKeys({ cluster, player }: Fixture): Promise<void> {
  await cluster.runCommand("gust key revoke --identity identity.key --network network.toml");
  await waitUntil("the stored revocation", () =>
    player.page.evaluate(() => Object.keys(localStorage).some((key) => key.includes("records"))),
  );
}

/** Lists the entries of `recording`, which docs/storage-formats.md specifies. */
function listEntries(recording: Buffer) {
  const entries = [];
  for (let offset = 9; offset + 4 < recording.length;) {
    const [start, length, tag] = [offset, recording.readUInt32LE(offset), recording[offset + 4]!];
    entries.push({ tag, start, end: (offset += 4 + length) });
  }
  return entries;
}

/** Returns the parts of `part`, followed by the records and the claim that end `whole`. */
function appendShowEnd(part: Buffer, whole: Buffer): Buffer {
  const record = listEntries(whole).find(({ tag }) => tag === RECORD_TAG)!;
  const end = listEntries(part).at(-1)!;
  return Buffer.concat([part.subarray(0, end.start), whole.subarray(record.start)]);
}

/**
 * Cuts `recording` inside its fifth segment with video, or returns undefined if it is too short. The vouches for the
 * earlier segments follow the cut, since a publisher writes each at any time after its segment.
 */
async function truncateInUnvouchedSegment(
  recording: Buffer,
  publisher: Publisher,
): Promise<Buffer | undefined> {
  // The recording has its parts and its vouches in the order of their events.
  const partEvents = await publisher.readEvents("published");
  const vouchEvents = await publisher.readEvents("vouch");
  const minSequence = partEvents.find(({ length }) => length > 0)!.sequence + 4;
  const lastIndex = partEvents.findIndex(
    ({ sequence, length }, index) =>
      sequence >= minSequence && length > 0 && partEvents[index + 1]?.sequence === sequence,
  );
  const vouchIndex = vouchEvents.findIndex(
    (event) => event.last_sequence + 1 === partEvents[lastIndex]?.sequence,
  );
  const entries = listEntries(recording).filter(({ end }) => end <= recording.length);
  const [parts, vouches] = [PART_TAG, STATEMENT_TAG].map((tag) =>
    entries.filter((entry) => entry.tag === tag),
  );
  if (!parts![lastIndex] || !vouches![vouchIndex]) return undefined;
  return Buffer.concat([
    recording.subarray(0, entries[0]!.start),
    ...[...parts!.slice(0, lastIndex + 1), ...vouches!.slice(0, vouchIndex + 1)].map(
      ({ start, end }) => recording.subarray(start, end),
    ),
  ]);
}

/** Saves an ended show as `show.gust`, and leaves the page idle. */
async function fetchShow({ cluster, player, openLink }: Fixture, link: string): Promise<void> {
  await openLink(link);
  await player.waitForState("ended");
  const { first, last } = (await player.readStatus()).timeline!;
  await cluster.runCommand(`gust fetch ${link} --from ${first} --to ${last} --output show.gust`);
  await player.page.evaluate(() => (location.hash = ""));
  await player.waitForState("idle");
}

function openFile({ cluster, player }: Fixture, name: string): Promise<void> {
  return player.page.setInputFiles("[name=file]", path.join(cluster.directory, name));
}
