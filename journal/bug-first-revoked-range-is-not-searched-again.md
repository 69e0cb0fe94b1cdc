# A lossless viewer did not search its first revoked range again

- **Found by:** the lossless property test with delays, on seeds 2000085, 2000120 and 2000400 (scripted relays).
- **Symptom:** a `revoked` gap, in seeds 2000120 and 2000400 of 14 and 19 s, over video whose vouch had been stored over 10 s earlier.
- **Cause of those two,** from a trace of each fetched item: a skip is provisional, and the first segment after the range must cause
  one more search. `RevokedRange::has_segment` marks that this has happened, but every segment played *before* the range set it too.
  It was cleared only when one range replaced another, so never for a session's first. If a hole at or above that segment's sequence
  had caused a search, as during an outage of the publisher, the segment caused none.
- **Fix (the only attempt):** every new range clears the flag. No timer changes.
- **Cost:** at most one more search of the first range, as for every later one. Unvouched video still becomes a gap after it.
- **Cause of seed 2000085:** the model. `suspend_until` stopped the publisher's vouches and notices with the viewer, but not its
  headers. A vouch due at 45 s was stored at 57 s, and the last notice was 8 s older than the head, so it rightly expired.
  The modelled publisher now runs during a suspend. The seed passes with that change alone, and fails with the fix alone.
- **Test:** `vouch_that_an_outage_of_the_publisher_delays_is_found`, which fails without the fix. Seeds 7100000 to 7101499 pass with
  delays, before and after the change of the model. On real processes, a file viewer still passes unvouched video in 3 s with two
  relays paused. The bug itself was not reproduced on real processes.
- **Open:** without delays, where the model sends no backlog notice, 4 of those 1,500 seeds fail, with and without the fix. Each has an
  outage of the publisher. In 7100052 and 7100493 an `unavailable` gap directly follows a suspend of the viewer, perhaps from a search that
  preceded it. In 7100534 a `revoked` gap is declared as the upload arrives. In 7100122 a show of 2 s within the outage is never played.
  They were not traced further, so a notice may not prevent all of them, and no fix was tried:
  `known_issue_upload_that_no_notice_announces_is_missed`.
