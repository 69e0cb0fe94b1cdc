# The dashboard called a show with lost segments saved

- **Found by:** A model tester, on real processes.
- **Symptom:** After 13 abandoned segments it read "Up to date".
- **Cause:** The status had only the segments that were still in the spool.
- **Fix:** The page and the status line show the abandoned ones until the show ends.
- **Tests:** `status_counts_the_segments_that_a_full_spool_dropped`.
