# An exit deleted saved segments that were not spread

- **Found by:** A model that reviewed the code, and a model tester on real processes.
- **Symptom:** A show ended in a partition, and exited 0. Two crashes later its last 10 segments were lost.
- **Cause:** The exit removed every saved file after 20 s.
- **Fix:** The files stay, and the exit code is 4. The next run knows from the journal that they are saved, so it never calls them
  abandoned, and uploads them again.
- **Tests:** `next_run_spreads_what_an_exit_left_on_colluders` and
  `next_run_removes_the_files_that_are_past_retention_and_uploads_an_unsaved_backlog`.
