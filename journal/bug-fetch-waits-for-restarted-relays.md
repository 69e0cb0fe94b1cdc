# A fetch waited for restarted relays while another was down

- **Found by:** a model tester (final record), on real processes.
- **Symptom:** With one of eight relays down and two just restarted, a range with a second without video took 11 s (0.1 s
  in 0.5.0). During a rolling restart it exited 1.
- **Cause:** a relay counted as rebuilding for 12 s after any start, since it could not tell its disk from an old one.
- **Fix:** the store writes the time after each of its changes. At a start it is intact if that time is under two minutes old, and
  no file has a later inode change time, as every copy, edit or deletion leaves. Until a relay has caught up, the time of its last loss
  carries over to the next run.
- **Rejected:** a marker at a clean stop, which misses kills and is copied with a backup. Also letting the client ignore the flag,
  which would count an emptied relay as evidence.
- **Cost:** two unsynced writes of 24 bytes for each group commit. A block-level snapshot that is restored within two minutes passes
  as intact. It then skips only the 12 s, in which it would have heard from the same holders that the client asks.
- **Test:** `only_the_store_that_a_caught_up_relay_left_is_complete`, `only_a_disk_that_may_have_lost_segments_waits_for_the_first_offers`
  and `tests/regressions/fetch-waits-for-restarted-relays.py`.
