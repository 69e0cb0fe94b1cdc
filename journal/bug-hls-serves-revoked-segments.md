# The HLS gateway served a revoked key

- **Found by:** a model tester (trust).
- **Symptom:** After a revocation that spared the playing key, 6 of 10 listed segments were the thief's.
- **Cause:** The gateway dropped segments only at a flush, and the viewer takes released parts as displayed.
- **Fix:** Each segment records the lowest key on which it depends. A revocation drops the segments up to the last
  such one.
- **Test:** `a_revocation_withdraws_only_the_segments_of_its_keys`.
