# A killed publisher's recording failed after a revocation

- **Found by:** A model tester (trust).
- **Symptom:** `gust verify --network` exited 3 and extracted nothing of the show.
- **Cause:** Its open last segment has no vouch.
- **Fix:** In an unfinished recording, `gust verify` leaves out a partial last segment that alone is untrusted, with a note.
- **Also considered:** Letting `gust key revoke` seal the spool's open segment. It cannot tell whether that file is whole, and may
  run on another machine.
- **Cost:** That case reads the file twice.
- **Test:** `a_recording_that_ends_inside_a_write_verifies_before_and_after_a_revocation`.
