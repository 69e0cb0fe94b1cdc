# Recovery downloaded a torn segment, and then abandoned it

- **Found by:** A model that reviewed the code, and a model tester on real processes.
- **Symptom:** After a cut inside a record, the restart exited 1 although relays held the segment.
- **Cause:** The download was appended after the torn bytes.
- **Fix:** The start cuts each file after its last valid part.
- **Tests:** `parts_that_are_appended_to_a_torn_file_are_readable`.
