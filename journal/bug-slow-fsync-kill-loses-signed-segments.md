# A kill lost signed segments on a slow disk

- **Found by:** A model tester (publisher).
- **Symptom:** With 300 ms for each fsync, 10 of 23 signed segments were on no disk, without a warning.
- **Cause:** One thread ran appends and about seven fsync calls a second in order, so its queue grew.
- **Fix:** A second thread runs everything that needs fsync, and merges what has queued up. It removes a spool file only after the
  journal is durable. Either thread warns when it falls behind.
- **Cost:** One more thread.
- **Test:** `parts_are_written_while_a_sync_hangs`.
