# A second kill abandoned a whole segment

- **Found by:** A model tester (publisher-fixes), as a lead. It was reproduced only in virtual time.
- **Symptom:** An open segment was abandoned if the next run was killed before it had sealed it.
- **Cause:** That run's high-water mark was taken as a sign that the file had lost its end.
- **Fix:** The mark counts only for a segment of the state's own broadcast.
- **Cost:** None.
- **Test:** `an_open_segment_is_saved_although_a_second_kill_preceded_its_check`.
