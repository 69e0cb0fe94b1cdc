# A publisher that died within its first segment hid the last show

- **Found by:** a model tester (record), on real processes.
- **Symptom:** a default fetch exited 1 with "are partial", and did not mention the saved show before it.
- **Cause:** the locator took any unrevoked segment as the end of the last show, even an unsealed one.
- **Open:** the locator should pass over a broadcast that has only such a segment.
- **Test:** `known_issue_broadcast_with_only_a_partial_segment_hides_the_last_show`.
