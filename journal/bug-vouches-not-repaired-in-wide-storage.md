# Vouches were not repaired once the plain copies were gone

- **Found by:** a model tester of storage.
- **Symptom:** After every disk was replaced, two every 31 s, the shards remained but a later vouch did not, so the fetch exited
  3.
- **Cause:** Only holders of plain copies offer statements, and spread segments were not repaired.
- **Fix:** Homes no longer release plain copies; see bug-shrinking-roster-loses-spread-segments.md. A statement that outlasts its
  file also stays listed while it is written again, and a failed rewrite is repeated.
- **Cost:** Storage takes 8 times the stream instead of 4.2.
- **Test:** `spread_segments_and_a_later_vouch_outlast_two_lost_disks_every_30_seconds`,
  `vouch_lasts_as_long_as_its_segment_even_on_a_full_disk`.
