# A 0.5.0 publisher saved on ranks that no fetch asks

- **Found by:** the model that fixed [the current publisher](bug-saves-beyond-searched-ranks.md). Another showed it on 36 real relays.
- **Symptom:** the publisher reported 39 segments as saved in a partition. Beyond it, a default fetch returned the previous show with exit 0.
- **Cause:** only the publisher checked the rank of a receipt, and 0.5.0 does not.
- **Fix:** a relay gives a connection that proved no key a receipt only if fewer than 20 relays before it carry the channel. It learns
  which ones block it from their refusals in its repair rounds. It still stores and forwards the stream.
- **Failed attempt:** answering with `StoreRefused`. The publisher then blamed full disks, and exited 1 at the end of its input without waiting.
- **Rejected:** ignoring blocking relays. A 0.5.0 publisher with two carriers among its homes and three beyond rank 20 would never save again.
- **Cost:** behind blocking relays, its first save waits for a repair round: 10 s instead of 4 s in one run. A publisher and three
  relays that all run 0.5.0 keep the bug, since no new code takes part in the save.
- **A current fetch of such a save:** it depended on the homes' pointers, and returned the previous show without them. It now asks 64 ranks while three
  homes run 0.5.0: `show_that_version_0_5_saved_on_late_ranks_is_found_without_pointers`. During the partition it still returns the previous show, since silence
  among 64 ranks is normal: `known_issue_show_that_version_0_5_saved_beyond_a_partition_is_not_reported`. Both tests use modelled relays.
- **Test:** `unsearched_rank_gives_no_receipt_to_a_publisher_that_proves_no_key`. With the 0.5.0 program in
  `tests/regressions/saves-beyond-searched-ranks.py`, nothing was saved in the partition, and a viewer stayed live.
