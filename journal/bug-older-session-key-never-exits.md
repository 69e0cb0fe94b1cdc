# A publisher with an older session key never exited

- **Found by:** A model tester (publisher).
- **Symptom:** After a kill, every run with an older key stayed in `saving`.
- **Cause:** It sealed the open segment with a key older than the segment's, and relays ignore such a seal.
- **Fix:** The segment is journalled and left in the spool, with a warning that names the key it needs, and exit code 1. A run
  with such a key saves it.
- **Cost:** None.
- **Test:** `an_older_key_leaves_an_open_segment_to_the_next_run_with_the_identity_key`.
