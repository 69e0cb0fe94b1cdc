# A file that was stopped during an outage exited 0 without its saved video

- **Found by:** a model tester, on real processes, who was asked to break the exit code at a signal.
- **Symptom:** SIGTERM 20 s into the viewer's outage gave exit 0, no gap, and a file without 19 saved segments.
- **Cause:** the stop failed only on a known hole or a known later part. A viewer without relays knows neither, so silence counted as "none".
- **Fix:** unless a fresh header shows a running broadcast, the time from the file's position to the signal is one more pause for the read quorum's check. A viewer without relays, and a rewind without a position, fail at once.
- **Test:** `file_that_is_stopped_while_it_is_cut_off_from_a_show_is_unconfirmed` and `rewind_that_is_stopped_before_any_relay_answers_is_unconfirmed` in `gust-testnet`. `file_that_is_stopped_while_it_waits_for_a_show_is_confirmed` guards the exit 0.
- **Cost:** such a stop reads the registrars once. A file whose publisher was killed exits 4 at a signal, as a fetch of that show does.
