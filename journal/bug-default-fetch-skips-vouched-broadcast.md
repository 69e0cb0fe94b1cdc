# A default fetch skipped a vouched show whose last segment was a prefix

- **Found by:** a model tester (trust), on real processes.
- **Symptom:** it returned the previous show, or 64 of 100 segments, with no note.
- **Cause:** the search dropped every vouch that reached the newest stored sequence.
- **Fix:** [the locator](bug-default-fetch-truncated.md) takes each listed sequence that a vouch names. A vouched tail that no relay received would then have been unreachable
  for ever, so a range with `last` names it as not stored, given a quorum.
- **Cost:** None.
- **Test:** `vouch_for_a_tail_that_was_never_uploaded_does_not_hide_the_last_show`.
