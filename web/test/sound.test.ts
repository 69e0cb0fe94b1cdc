import assert from "node:assert/strict";
import { describeSuite, type Fixture, IS_MSE_FORCED, testPlayer } from "./support/fixture";
import { FRAME_RATE } from "./support/cluster";
import { DelayProxy } from "./support/proxy";
import { waitUntil } from "./support/wait";

/** The 440 Hz tone swells and fades once a second, and is loudest at each whole second of the clip. */
const SWELLING_TONE = "-af aeval='val(0)*(2.5+1.5*cos(2*PI*t))':c=same";
/** The tone's largest step between two samples is 0.029, and a fade adds 0.003. */
const MAX_SAMPLE_STEP = 0.045;
const MAX_OFFSET_MS = 45;

describeSuite("sound", () => {
  // Web Audio does not see the sound of a video element.
  if (IS_MSE_FORCED) return;

  testPlayer("keeps with the picture, and has no click at a stall or a pause", async (fixture) => {
    const { cluster, player, openLink } = fixture;
    const proxy = new DelayProxy(cluster.relays[0]!.browser_url);
    const { link } = await cluster.startBroadcast({ options: SWELLING_TONE });
    await openLink(link, `--only-relay ${await proxy.listen()}`);
    await waitUntil("sound", async () => (await player.readRecording()).soundTimes.length);
    const sound = await recordSound(fixture);
    const waitForSynchrony = async () => {
      const startMs = Date.now();
      // A busy machine delays a picture, or the reading of the sound, now and then.
      await waitUntil("two seconds in a row with the sound at its picture", async () => {
        const [{ frames }, { peakTimes }] = [await player.readRecording(), await sound.jsonValue()];
        const matches = frames
          .filter(({ index, unixMs }) => index % FRAME_RATE === 0 && unixMs > startMs)
          .map(({ unixMs }) =>
            peakTimes.some((peakMs) => Math.abs(peakMs - unixMs) <= MAX_OFFSET_MS),
          );
        return matches.some((isMatch, index) => isMatch && matches[index + 1]);
      });
    };
    await waitForSynchrony();
    // The short stall is made up by faster playback, and the long one by a jump.
    for (const stallMs of [900, 2500]) {
      const resumeMs = Date.now() + stallMs;
      proxy.getDelayMs = () => Math.max(resumeMs - Date.now(), 0);
      await player.waitForFrames({ startMs: resumeMs, count: 1 });
      await waitForSynchrony();
    }
    await player.page.keyboard.press("k");
    await waitForSilence(fixture);
    await player.page.keyboard.press("k");
    await waitForSynchrony();
    await cluster.runCommand("gust key revoke --identity identity.key --network network.toml");
    await waitUntil("the revocation", async () => (await player.readStatus()).gapCount);
    const { maxStep } = await sound.jsonValue();
    assert.ok(maxStep > 0.02 && maxStep < MAX_SAMPLE_STEP, `the largest step is ${maxStep}`);
  });
});

function waitForSilence({ player }: Fixture): Promise<boolean> {
  return waitUntil("silence", () =>
    player.page.evaluate(() => Date.now() - window.recording.soundTimes.at(-1)! > 200),
  );
}

/** Records the largest step between two samples, and the time at which each swell of the tone is heard. */
function recordSound({ player }: Fixture) {
  return player.page.evaluateHandle(() => {
    const sound = { maxStep: 0, peakTimes: [] as number[] };
    setInterval(() => {
      const analyser = window.soundAnalyser!;
      const context = analyser.context as AudioContext;
      const [samples, endSeconds] = [new Float32Array(analyser.fftSize), context.currentTime];
      analyser.getFloatTimeDomainData(samples);
      const { contextTime, performanceTime } = context.getOutputTimestamp();
      // The audio thread overwrites the oldest samples if the page is interrupted meanwhile.
      if (context.state !== "running" || context.currentTime !== endSeconds) return;
      for (let index = 1; index < samples.length; index++)
        sound.maxStep = Math.max(sound.maxStep, Math.abs(samples[index]! - samples[index - 1]!));
      // The peak is midway between the first and the last sample above three quarters of its level.
      const first = samples.findIndex((sample) => sample > 0.41);
      const last = samples.findLastIndex((sample) => sample > 0.41);
      if (first < 500 || last > samples.length - 500) return;
      const seconds = endSeconds - (samples.length - (first + last) / 2) / context.sampleRate;
      const ageMs = performance.now() - performanceTime! + (contextTime! - seconds) * 1000;
      sound.peakTimes.push(Date.now() - ageMs);
    }, 100);
    return sound;
  });
}
