# A power loss emptied the files of saved segments that were not spread

- **Found by:** A model tester, on real processes.
- **Symptom:** 14 of 17 saved segments had empty files. The restart removed them without a word.
- **Cause:** Only unsaved files were synced, and a saved segment was never downloaded.
- **Fix:** Each file is synced 2 s after its end and at the exit, which from 24 relays on is one more fsync a second. A restart downloads a
  damaged one, or exits 4.
- **Tests:** `power_loss_spares_the_files_of_saved_segments_that_are_not_spread`.
