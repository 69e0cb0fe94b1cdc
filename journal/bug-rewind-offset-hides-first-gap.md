# `--from -DURATION` skipped lost first segments without a gap

- **Found by:** a model tester (clients), by reading.
- **Cause:** the session had no first position from which to count a gap.
- **Fix:** the resolved start is one. The time before a show is still no gap.
- **Test:** `rewind_by_a_duration_declares_lost_first_segments_but_not_the_time_before_the_show`.
