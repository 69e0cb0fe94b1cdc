# A lower bitrate hid the backlog of a pipe that was not MPEG-TS

- **Found by:** A model tester of the earlier fixes for stale input.
- **Symptom:** After a pause of 10 s, a source that caught up at 1.1 times with a fifth less bitrate was signed as live
  within 20 s.
- **Cause:** Without timestamps, progress was estimated from the rate of bytes, and such a source seemed to have dropped its
  backlog.
- **Fix:** The publisher also reads the timestamps of FLV, Matroska and fragmented MP4, if it has seen the start of the
  stream.
- **Cost:** None.
- **No fix for the rest:** In opaque bytes, that source and one that dropped its backlog and runs at 0.88 times the bitrate
  write the same bytes at the same times. Calling both stale would stall the second for good, which was [a worse
  bug](bug-pause-backdates-pipe-input.md).
- **Test:** `a_lower_bitrate_hides_no_slow_catch_up_in_a_container_with_timestamps` and
  `a_damaged_container_dates_no_input_after_its_read`.
