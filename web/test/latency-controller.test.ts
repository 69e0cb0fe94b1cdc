import assert from "node:assert/strict";
import { test } from "node:test";
import { LatencyController } from "../src/playback/latency-controller";

test("the buffer converges on the target from both sides, then plays at normal speed", () => {
  for (let bufferedSeconds of [0.1, 1.2]) {
    const controller = new LatencyController();
    let rate = 0;
    for (let step = 0; step < 500; step++) {
      rate = controller.updateRate(bufferedSeconds, 0.04);
      bufferedSeconds += (1 - rate) * 0.04;
    }
    assert.equal(rate, 1);
    assert.ok(Math.abs(bufferedSeconds - controller.targetSeconds) < 0.1);
  }
});

test("underruns raise the target up to a limit, and it decays without them", () => {
  const controller = new LatencyController();
  const initialSeconds = controller.targetSeconds;
  for (let count = 0; count < 20; count++) controller.handleUnderrun();
  assert.equal(controller.targetSeconds, 2.5);
  controller.updateRate(1, 600);
  assert.equal(controller.targetSeconds, initialSeconds);
});

test("the target follows the part length and the jitter", () => {
  const measureTarget = (partMs: number, jitterMs: number) => {
    const controller = new LatencyController();
    for (let index = 0; index * partMs < 10_000; index++) {
      const captureTimeMs = index * partMs;
      const times = { startSeconds: 0, endSeconds: partMs / 1000, captureTimeMs };
      const nowMs = captureTimeMs + Math.max(jitterMs - (captureTimeMs % 1000), 0);
      controller.handleFragment(nowMs, { ...times, isDiscontinuity: false });
    }
    return Math.round(controller.targetSeconds * 100) / 100;
  };
  assert.deepEqual(
    [measureTarget(40, 0), measureTarget(200, 0), measureTarget(40, 300)],
    [0.24, 0.32, 0.54],
  );
});
