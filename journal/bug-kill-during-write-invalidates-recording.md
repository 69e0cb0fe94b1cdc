# A kill inside one write made a recording unusable

- **Found by:** A model tester (publisher).
- **Symptom:** `gust verify` called 8 of 12 such files truncated, and extracted nothing.
- **Cause:** Each write replaced the end entry, which is not atomic, and the file was synced only at the end.
- **Fix:** The file is only appended to, synced every 2 s, and marked as unfinished until its end entry is durable. A reader ends
  such a file at a truncated or zeroed tail. Other damage, and any truncation of a finished file, still fails.
- **Also considered:** Committing with one small write. It would survive a kill, but a power loss only with an fsync for each
  part.
- **Cost:** 0.5.0 cannot read an unfinished recording.
- **Test:** `a_recording_that_ends_inside_a_write_verifies_before_and_after_a_revocation`.
