# A lossless viewer skipped vouched video after its reader paused

- **Found by:** the lossless property test, in 2 of 3,000 runs with new seeds (scripted relays).
- **Symptom:** a `revoked` gap of up to a second over video whose vouch had long been saved.
- **Cause:** the fetch had read the segment ahead before the pause, without its vouch. The verdict's age counted from the skip, not the listing.
- **Fix:** after a pause of 2 s, a revoked segment is skipped only after a new search.
- **Test:** `vouch_that_arrives_during_a_pause_of_the_reader_is_found`.
- **A third failure,** seed 1001326 with delays, is the model's. It applies a revocation only when a suspend ends, there within an
  outage of the publisher, so that no notice announces the vouch. Such video is a `revoked` gap by design.
- **Later:** 3 of 1,500 later runs failed, each with a `revoked` gap and an outage of the publisher between a revocation and its vouch, or
  just after it. The vouch was stored before the gap was declared. See [their entry](bug-first-revoked-range-is-not-searched-again.md).
