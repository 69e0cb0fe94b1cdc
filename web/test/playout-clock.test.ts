import assert from "node:assert/strict";
import { test } from "node:test";
import { PlayoutClock } from "../src/decoding/playout-clock";

const FRAME_MS = 1000 / 30;

/**
 * Sends a picture and its sound every 33 ms over an ordered path, from `startMs` of media on. Returns for
 * each its time, its delay until it is presented, how long it held the clock back, and the jump after it.
 */
function simulatePath(
  seconds: number,
  getDelayMs: (timeMs: number) => number,
  { audioDelayMs = undefined as number | undefined, startMs = 0, roundTripMs = 0 } = {},
) {
  const clock = new PlayoutClock();
  clock.delays = { videoMs: 0, audioMs: audioDelayMs };
  clock.path = { roundTripMs, expectedJitterMs: 0 };
  const frames = [];
  for (let [timeMs, nowMs] = [startMs, 0]; timeMs < seconds * 1000; timeMs += FRAME_MS) {
    const arrivalMs = Math.max(nowMs, timeMs + getDelayMs(timeMs));
    for (; nowMs < arrivalMs; nowMs += FRAME_MS) clock.updateOffset(nowMs);
    nowMs = arrivalMs;
    const beforeMs = clock.getMediaTimeMs(nowMs);
    const arrival = { videoMs: timeMs, audioMs: timeMs, captureTimeMs: timeMs };
    const jumpMs = clock.handleArrival(nowMs, { ...arrival, isDiscontinuity: false });
    const afterMs = clock.getMediaTimeMs(nowMs);
    const stallMs = beforeMs - afterMs > 0 ? beforeMs - afterMs : 0;
    frames.push({ timeMs, delayMs: Math.max(nowMs - afterMs, nowMs - timeMs), stallMs, jumpMs });
  }
  return frames;
}

function createRandom(seed: number): () => number {
  return () => (seed = (seed * 48271) % 2147483647) / 2147483647;
}

test("a steady path gets no buffer, also after the backlog of a join", () => {
  const random = createRandom(1);
  const frames = simulatePath(20, () => 10 + 5 * random(), { startMs: -8000 });
  assert.deepEqual(
    frames.filter(({ jumpMs }) => jumpMs > 0),
    [],
  );
  assert.ok(frames.every(({ timeMs, delayMs }) => timeMs < 1000 || delayMs < 20));
});

test("retransmissions stop the sound rarely, and the buffer shrinks when they end", () => {
  for (let seed = 1; seed <= 20; seed++) {
    const random = createRandom(seed * 7919);
    // A twentieth of the frames lose a packet, and a hundredth of those lose it again.
    const getLossMs = () => (random() < 0.05 ? (random() < 0.01 ? 280 : 140) : 0);
    const getDelayMs = (timeMs: number) => 50 + (timeMs < 60_000 ? 30 * random() + getLossMs() : 0);
    const frames = simulatePath(110, getDelayMs, { audioDelayMs: 30, roundTripMs: 100 });
    const stalls = frames.filter(({ timeMs, stallMs }) => timeMs > 5000 && stallMs > 0);
    assert.deepEqual(stalls, [], `seed ${seed}`);
    assert.ok(frames.every(({ delayMs }) => delayMs < 700));
    assert.ok(frames.at(-1)!.delayMs < 90);
  }
});

test("jitter that no round trip explains is not doubled", () => {
  const getDelayMs = (timeMs: number) => Math.max(100 - (timeMs % 2000), 0);
  const frames = simulatePath(20, getDelayMs, { audioDelayMs: 30 }).filter(
    ({ timeMs }) => timeMs > 6000,
  );
  assert.ok(frames.every(({ delayMs, stallMs }) => delayMs < 170 && stallMs === 0));
});

test("one outage is skipped and leaves no buffer, and repeated ones are buffered", () => {
  const once = simulatePath(20, (timeMs) => (timeMs > 5000 ? Math.max(9000 - timeMs, 0) : 0));
  const skippedMs = once.reduce((sum, { jumpMs }) => sum + jumpMs, 0);
  assert.ok(Math.abs(skippedMs - 4000) < 200, `${skippedMs} ms were skipped`);
  assert.ok(once.every(({ timeMs, delayMs }) => timeMs < 10_000 || delayMs < 50));
  const repeated = simulatePath(60, (timeMs) => Math.max(800 - (timeMs % 2000), 0));
  assert.ok(repeated.every(({ timeMs, stallMs }) => timeMs < 6000 || stallMs === 0));
  assert.ok(repeated.every(({ jumpMs }) => jumpMs === 0));
});

test("a path that becomes longer for good stalls once and skips nothing", () => {
  const frames = simulatePath(60, (timeMs) => (timeMs > 5000 ? 1500 : 0), { audioDelayMs: 30 });
  assert.equal(frames.filter(({ stallMs }) => stallMs > 1).length, 1);
  assert.ok(frames.every(({ jumpMs }) => jumpMs === 0));
  assert.ok(frames.at(-1)!.delayMs < 1600);
});
