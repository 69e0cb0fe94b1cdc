import assert from "node:assert/strict";
import { test } from "node:test";
import { SoundRing } from "../src/decoding/sound-ring";

const RATE = 48_000;
const QUANTUM = 128;
const FRAME_LENGTH = 1024;
/** The largest step of a 200 Hz tone is 0.026, and a fade adds 0.005. A click is far larger. */
const MAX_STEP = 0.04;

const computeTone = (position: number) => Math.sin((2 * Math.PI * 200 * position) / RATE);

/** Plays 2 s. Each frame is written once its position is within `getLead` of the target, unless it is lost. */
function playSound({
  getTarget = (time: number) => time,
  getLead = (() => 4000) as (time: number) => number,
  isLost = (() => false) as (position: number) => boolean,
  getSample = computeTone,
  discardTime = Infinity,
}): number[] {
  const [ring, output, played] = [new SoundRing(RATE, 1), new Float32Array(QUANTUM), [0]];
  for (let [time, position] = [0, 0]; time < 2 * RATE; time += QUANTUM) {
    for (; position < getTarget(time) + getLead(time) && time < discardTime;) {
      const samples = Float32Array.from({ length: FRAME_LENGTH }, (_, index) =>
        getSample(position + index),
      );
      if (!isLost(position)) ring.writeSound([samples], position);
      position += FRAME_LENGTH;
    }
    if (time === discardTime) ring.discardSound();
    ring.renderSound([output], getTarget(time));
    played.push(...output);
  }
  return played.slice(1);
}

function assertNoClick(played: number[]): void {
  const index = played.findIndex(
    (sample, index) => !(Math.abs(sample - (played[index - 1] ?? 0)) < MAX_STEP),
  );
  assert.equal(index, -1, `a click at sample ${index}`);
}

const countSilence = (played: number[]) => played.filter((sample) => sample === 0).length;

test("sound on time is played unchanged", () => {
  const played = playSound({});
  assert.ok(
    played.every((sample, time) => time < 500 || sample === Math.fround(computeTone(time))),
  );
});

test("a faster or slower clock is followed within 8 ms, at the same pitch and level", () => {
  for (const rate of [0.9, 1.1]) {
    const getTarget = (time: number) => Math.round(time * rate);
    const played = playSound({ getTarget });
    assert.ok(
      played.every((sample, time) => time < 500 || Math.abs(sample - computeTone(time)) < 0.03),
    );
    // Each sample of this sound is its position.
    const positions = playSound({ getTarget, getSample: (position) => position });
    assert.ok(
      positions.every((position, time) => Math.abs(position - getTarget(time)) < 0.008 * RATE),
    );
  }
});

test("an underrun, a hole, a jump and a discard fade without a click", () => {
  const isMiddle = (time: number) => time > RATE && time < 1.2 * RATE;
  for (const [scenario, minSilence, maxSilence] of [
    [{ getLead: (time: number) => (isMiddle(time) ? -RATE : 4000) }, 3000, 7000],
    [{ isLost: (position: number) => position === 50 * FRAME_LENGTH }, 1000, 1500],
    [{ isLost: isMiddle }, 9000, 12_000],
    [{ getTarget: (time: number) => time + (time > RATE ? 70_100 : 0) }, 0, 500],
    [{ getTarget: (time: number) => time + (time > RATE ? 500_100 : 0) }, 0, 3000],
    [{ getTarget: (time: number) => (isMiddle(time) ? NaN : time) }, 9000, 10_000],
    [{ discardTime: RATE }, RATE - 300, RATE],
  ] as const) {
    const played = playSound(scenario);
    assertNoClick(played);
    const silence = countSilence(played);
    assert.ok(silence >= minSilence && silence <= maxSilence, `${silence} silent samples`);
  }
});
