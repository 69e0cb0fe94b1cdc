# A paused `gust status` reported a live channel as offline

- **Found by:** a model tester (record), on real processes.
- **Symptom:** 11 of 40 queries that were stopped for 2 to 7 s said `offline`. A resumed `gust watch` blamed the
  streamer too.
- **Cause:** the overdue timer ran before the queued headers were read.
- **Fix:** a wakeup that is a second late restarts the 2 s of silence.
- **Test:** `pause_of_the_viewer_is_not_the_silence_of_the_streamer`.
