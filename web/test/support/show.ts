// Shows to replay, and checks of what a replay presented.

import assert from "node:assert/strict";
import { type Broadcast, type ClipOptions, FRAME_RATE } from "./cluster";
import type { Fixture } from "./fixture";

/** Streams `clips` one after the other, with a new encoder for each, and ends the broadcast. */
export async function broadcastClips(
  { cluster }: Fixture,
  clips: ClipOptions[],
  publisherOptions = "",
): Promise<Broadcast> {
  await cluster.generateIdentity();
  const files = await Promise.all(clips.map((clip) => cluster.encodeClip(clip)));
  const broadcast = await cluster.startPublisher(`--identity identity.key ${publisherOptions}`);
  for (const file of files) await cluster.startEncoder(file, broadcast.rtmpUrl).exited;
  await broadcast.publisher.waitForDisconnects(files.length);
  await broadcast.publisher.stop("SIGINT");
  return broadcast;
}

/** Opens an ended show, and waits for the first frame of its replay. */
export async function startReplay(
  { player, openLink }: Fixture,
  link: string,
  options?: string,
): Promise<void> {
  await openLink(link, options);
  await player.page.getByRole("button", { name: "Replay" }).click();
  await player.waitForRewind();
}

/**
 * Asserts that no gap was reported after `startMs`, and that no frame was presented earlier than
 * playback without a skip could reach it. A slow browser only makes frames later.
 */
export async function assertNoSkip({ player }: Fixture, startMs = 0): Promise<void> {
  const recording = await player.readRecording();
  assert.deepEqual(
    recording.notices.filter(({ unixMs }) => unixMs > startMs),
    [],
  );
  const frames = recording.frames.filter(({ unixMs }) => unixMs > startMs);
  for (const [position, frame] of frames.slice(1).entries()) {
    const previous = frames[position]!;
    const elapsedSeconds = (frame.unixMs - previous.unixMs) / 1000;
    // After a pause or a stall, the elapsed time says nothing.
    const maxStepSeconds = 1.5 + Math.min(elapsedSeconds, 4);
    assert.ok(
      frame.index - previous.index <= maxStepSeconds * FRAME_RATE,
      `frame ${frame.index} followed frame ${previous.index}`,
    );
  }
}
