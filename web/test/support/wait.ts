import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";

/** Bounds waits that no promise bounds. It exceeds the viewer's longest interval between two probes, 64 s. */
export const DEFAULT_TIMEOUT_MS = 100_000;

/** Polls until `getValue` returns a truthy value. */
export async function waitUntil<Value>(
  description: string,
  getValue: () => Value | Promise<Value>,
  timeoutMs = DEFAULT_TIMEOUT_MS,
): Promise<NonNullable<Value>> {
  const deadline = performance.now() + timeoutMs;
  for (;;) {
    const value = await getValue();
    if (value) return value;
    assert.ok(performance.now() < deadline, `timeout after ${timeoutMs} ms: ${description}`);
    await sleep(50);
  }
}

/** Polls until the text of the first element that `selector` finds matches `pattern`. */
export async function waitForText(page: Page, selector: string, pattern: RegExp): Promise<void> {
  await waitUntil(`${pattern} in ${selector}`, async () =>
    pattern.test((await page.textContent(selector))!),
  );
}
