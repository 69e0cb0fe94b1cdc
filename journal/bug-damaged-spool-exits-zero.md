# Exit 0 after a damaged spool file was abandoned

- **Found by:** A model tester (packaging).
- **Symptom:** The command warned, printed "Saved through" and exited 0.
- **Cause:** A file that had lost its end was not counted as lost.
- **Fix:** It is counted, unless a home shows a later part of an open segment.
- **Cost:** After a power loss the exit code can be 1 for a truncated segment that had been saved.
- **Test:** `an_unsaved_segment_whose_file_is_truncated_fails_the_run`.
