# One flipped bit in the control store kept a relay from starting

- **Found by:** a model tester of packaging.
- **Symptom:** The relay exited 1 with "Manual upgrade required".
- **Cause:** The bit was in the format version of redb, whose error did not count as corruption.
- **Fix:** It does, so the file is renamed to `control.corrupt` and its records come from other relays.
- **Cost:** None.
- **Test:** `database_with_a_damaged_version_is_replaced`.
