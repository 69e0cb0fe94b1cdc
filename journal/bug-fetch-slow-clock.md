# A slow local clock cut a default fetch

- **Found by:** a model tester (clients), on real processes.
- **Symptom:** 72 s behind, it saved 11 of 24 segments with exit 0.
- **Cause:** the search started at the local clock.
- **Fix:** [the locator](bug-default-fetch-truncated.md) starts at the highest sequence, and ages count from the median of the relays' clocks.
- **Cost:** an age needs one more round trip.
- **Test:** `slow_local_clock_shortens_no_range`.
