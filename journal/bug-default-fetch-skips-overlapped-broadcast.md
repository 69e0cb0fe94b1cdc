# A revoked thief's broadcast hid the streamer's from a default fetch

- **Found by:** a model tester (trust), on real processes.
- **Symptom:** it returned the previous show if the thief's outlasted the last one.
- **Cause:** the search continued below the start of the revoked broadcast.
- **Fix:** [the locator](bug-default-fetch-truncated.md) walks back through the listings to the newest valid segment.
  If the two overlap, the fetch also [needs a vouch](bug-fetch-returns-thief.md), and exits 3 until then.
- **Cost:** None.
- **Test:** `revoked_broadcast_that_outlasts_the_last_show_is_named_and_hides_nothing`.
