# One failed read of the state left a show open for good

- **Found by:** A model that reviewed the code, and a model tester on real processes.
- **Symptom:** After one `EIO`, the run replaced `state.toml` with the default.
- **Cause:** Every error counted as a first run. An unreadable journal counted as empty, and an unreadable segment as lost.
- **Fix:** An error or a newer version of the state or journal ends the start. A segment is read twice, and then stays pending with its
  file.
- **Tests:** `only_a_missing_or_damaged_state_file_counts_as_a_first_run`.
