# Full relays refused the vouches for video that they held

- **Found by:** a model tester (operator), on real processes.
- **Symptom:** after a revocation, `gust key vouch` failed with "no relay of the network answered", and the saved show could not be fetched.
- **Cause:** statements had the quota of segments, and live publishers' vouches of refused segments took its last bytes. A relay also
  dropped every statement for a second after each refused segment. The client counted a relay that acknowledged nothing as one that never answered.
- **Fix:** 1/128 of the quota, at most 64 MiB, is reserved for statements that name a stored segment, or whose channel's oldest stored segment is
  revoked. Those skip the wait after a full disk, but not after an I/O error. The command's error now names full disks.
- **Rejected:** exceeding the quota instead, which on a full file system would take the reserve of the control records.
- **Cost:** that much less space for segments. A relay that was full before the upgrade gains the reserve as files expire. An admitted channel
  can use it up by vouching with ever newer keys, as it can fill the disk.
- **Test:** `full_relays_take_the_vouches_for_their_revoked_segments`, `full_store_has_a_reserve_for_statements_within_its_quota`
  and `relays_that_acknowledge_no_statement_have_still_answered`.
