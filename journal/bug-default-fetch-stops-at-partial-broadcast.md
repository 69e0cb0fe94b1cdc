# A publisher that died within its first segment hid the last show

- **Found by:** a model tester (record), on real processes.
- **Symptom:** a default fetch exited 1 with "are partial", and did not mention the saved show before it.
- **Cause:** the locator took any unrevoked segment as the end of the last show, even an unsealed one.
- **Fix:** it passes over a broadcast that has only such a segment, as over a revoked one. A note still names the fragment.
- **Cost:** one more probe.
- **Test:** `broadcast_with_only_a_partial_segment_does_not_hide_the_last_show`.
