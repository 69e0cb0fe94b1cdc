# A default fetch silently skipped a revoked last show

- **Found by:** a model tester (clients), on real processes.
- **Symptom:** it returned the previous show with no note.
- **Cause:** the search discarded the revoked ranges that it skipped.
- **Fix:** with [the locator](bug-default-fetch-truncated.md) the range runs to the present, so later revoked segments are named.
- **Cost:** they are downloaded too.
- **Test:** `revoked_broadcast_that_outlasts_the_last_show_is_named_and_hides_nothing`.
