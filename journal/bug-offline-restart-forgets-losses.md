# A restart without an uplink forgot what a power loss took

- **Found by:** A model tester, on real processes.
- **Symptom:** Later runs exited 0, and every fetch of the show exited 4.
- **Cause:** The start removed empty files, which were the only record of the loss.
- **Fix:** Such a file stays until the holders have answered.
- **Tests:** `a_file_without_a_valid_part_outlasts_a_start_and_takes_a_download`.
