# Room on full relays paused a live stream

- **Found by:** A model tester (operator).
- **Symptom:** Relays and spool were full. After `limits.disk_mb` was raised, the publisher paused its input for up to 7 s.
- **Cause:** The first receipts end the dropping of old segments. The offers stayed in the backoff of the refusals for up to
  10 s, so nothing left the spool.
- **Fix:** The first receipt of a relay that was full ends that backoff. One that was only busy keeps it.
- **Cost:** None. Input can still pause briefly if it fills the spool before the first uploads finish. Dropping a segment that
  is about to be saved would be worse.
- **Test:** `a_full_spool_drains_as_soon_as_full_relays_store_again`. The tester's script passed 6 of 6 runs.
