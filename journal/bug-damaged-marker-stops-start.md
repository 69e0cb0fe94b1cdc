# A damaged marker stopped a relay from starting

- **Found by:** a model tester, on real processes.
- **Symptom:** with an empty or cut marker, `gust relay run` exited 1, and the relay's video stayed offline.
- **Cause:** only a missing marker was tolerated.
- **Fix:** the relay starts as one that has lost its state, and writes the marker again once another relay has renewed its lease.
- **Test:** `damaged_marker_is_read_as_one_that_no_stored_lease_covers`.
