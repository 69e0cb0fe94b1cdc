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
