# One flipped bit hid the rest of a journal file

- **Found by:** A model tester (packaging).
- **Symptom:** `gust key vouch` covered 2 of 19 segments, with exit 0 and no warning.
- **Cause:** The first bad entry was taken for a torn tail.
- **Fix:** Reading resumes at the next entry whose hash matches, and a warning names the file.
- **Cost:** None.
- **Test:** `a_flipped_bit_in_the_journal_costs_at_most_one_entry`.
