# A restart sealed the start of a saved segment

- **Found by:** A model tester (publisher).
- **Symptom:** After a kill during a slow fsync, and a revocation, a fetch returned 50,000 of 255,000 bytes with exit 0.
- **Cause:** Parts waited in memory behind the fsync, and the restart sealed the short file before any home had answered.
- **Fix:** Appends [never wait for fsync](bug-slow-fsync-kill-loses-signed-segments.md). An open segment is sealed only after the
  start checks, and only if no home shows a later part of its broadcast. A saved segment also has its own vouch now, which
  outranks a prefix.
- **Cost:** That segment is saved after the start checks instead of during them.
- **Test:** `a_restart_does_not_seal_a_prefix_that_the_homes_contradict`.
