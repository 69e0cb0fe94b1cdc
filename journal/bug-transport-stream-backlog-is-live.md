# A backlog at ffmpeg's own catch-up rate was live

- **Found by:** A model tester (publisher-fixes).
- **Symptom:** After a pause of 15 s, `ffmpeg -re` caught up at 1.05 times, and video 13.6 s old was `live`.
- **Cause:** The [required progress](bug-slow-backlog-is-live.md) was exactly that rate, and was judged by single
  samples. The test had no jitter.
- **Fix:** The lowest shortfall of each period must fall by 0.2 s. A delay is steady only over three windows of 1.5 s, since a
  stop of 80 ms cancelled the progress between two.
- **Cost:** Without timestamps, a bitrate that stays 2% higher after a dropped backlog prolongs the stall.
- **Test:** `a_backlog_that_shrinks_slightly_slower_than_with_ffmpeg_never_looks_live`,
  `a_short_stop_of_a_slow_catch_up_is_no_steady_delay`.
