# One pause took a pipe off the air for good

- **Found by:** A model tester (history).
- **Symptom:** After a pause of 3 s, all later video was dated at the pause, and no viewer was `live` again.
- **Cause:** Every keyframe exceeded 1.5 times the average rate, which counted as a backlog that was still being sent.
- **Fix:** Input ages only while the reader is blocked, and a backlog lasts only while it shrinks. MPEG-TS is measured by its
  clock references. [input-age.md](input-age.md) has the design.
- **Cost:** After a long pause, a source that drops its backlog is stalled for up to 5 s with MPEG-TS, and for 10 to 20 s with
  other formats (simulated).
- **Test:** `a_source_that_dropped_its_backlog_is_live_again_at_any_keyframe_interval`.
