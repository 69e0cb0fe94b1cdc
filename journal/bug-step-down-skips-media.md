# A step down in quality skipped video

- **Found by:** the simulator, in `renditions.toml`.
- **Symptom:** Seeds 1 to 6 were live for 99.875 to 99.946% of the time, against a promise of 99.9%.
- **Cause:** Once the link was slower than the rendition, play left it at once, and lost the parts before the next keyframe
  of the lower one. Those were mostly one to four, and the viewer had seconds to spare.
- **Fix:** The step down waits for that keyframe until play is 2 s behind. The same seeds reach 99.995 to 100%. On real
  processes, six drops of a 6 Mbit/s pipe to 3 Mbit/s caused no gap instead of six, and to 1.5 Mbit/s four instead of six.
- **Attempts:** A wait of 0.7 s reached 99.981 to 99.992%.
- **No fix in the browser:** It has under a second of buffer, and the missing frames decode only in the higher rendition.
  With the wait, six drops to 1.5 Mbit/s froze the picture for up to 1.85 s and stalled once, against 0.63 s without it.
  `Playback::Reported` therefore still skips. The lab's viewers are `Paced`, so their figure does not describe it.
- **Cost:** The simulated p99 latency rose by about 120 ms on four of the six seeds, to at most 1 s.
- **Test:** `step_down_in_quality_waits_for_a_keyframe`.
