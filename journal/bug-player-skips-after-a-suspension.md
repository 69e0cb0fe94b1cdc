# The player skipped video without a notice after the browser was stopped

- **Found by:** a model tester (clients), who stopped Chromium for 7 s during a live stream without audio.
- **Symptom:** the picture jumped 198 frames with no notice. A replay did the same, also in Firefox without a sound device.
- **Cause:** without sound, the element follows the system clock and drops frames until it has caught up. The player
  reported only its own seeks.
- **Fix:** for 5 s after its timers stopped for 1.5 s, the player adds up the whole fragments that pass between two
  reported frames, if the frame counters show that they were not presented. A blocked page thread causes no notice, since
  its frames are presented.
- **Limits:** the length can be up to 0.4 s too short for each jump. A replay reports the skip, and does not return to it. Frames
  that a slow decoder drops at other times are no gap.
- **Test:** "reports the silent video that passed while the browser was stopped". The tester's script failed 4 of 6 runs
  before, and none of 6 after.
