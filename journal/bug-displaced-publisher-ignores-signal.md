# A displaced publisher ignored SIGTERM

- **Found by:** A model tester (publisher-fixes).
- **Symptom:** It waited on for its standby, and later signed stale input and an end marker.
- **Cause:** The fix for [queued input](bug-first-signal-drops-queued-input.md) removed the timeout for every wait after the first
  broadcast.
- **Fix:** The timeout also applies while the start waits for another encoder.
- **Cost:** Its queued input is discarded, and the message says how much.
- **Test:** `a_first_signal_ends_a_publisher_that_another_encoder_has_displaced`.
