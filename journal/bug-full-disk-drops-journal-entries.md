# Segments that were signed on a full disk never entered the journal

- **Found by:** A model tester (operator tools).
- **Symptom:** The state directory was full for 8 s. After a revocation, `gust key vouch` exited 0 for 9 of 15 saved segments.
- **Cause:** Parts that could not be written stayed in memory, but journal entries were discarded.
- **Fix:** They wait in order, and are written with the next entry or at the exit, which warns if some remain.
- **Cost:** Up to 12 MB of memory. If the disk stays full until the process ends, only a recording can vouch for them.
- **Test:** `a_journal_entry_that_cannot_be_written_is_repeated_by_the_next_one_or_at_the_close`.
