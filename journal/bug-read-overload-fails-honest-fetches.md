# Fetches gave up early in a read overload

- **Found by:** a model tester (relay fixes), on real processes.
- **Symptom:** 5 to 11 of 50 concurrent fetches exited 1 after 21 to 39 s, where busy relays allow 5 minutes.
- **Cause:** the longer deadline applied only at instants when most holders were busy. At any other, the 15 s had already passed.
- **Fix:** the 15 s count from when the relays were last busy, within the 5 minutes.
- **Cost:** None.
- **Test:** `time_spent_on_busy_holders_does_not_count_against_the_retry_duration`.
