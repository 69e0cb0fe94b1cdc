# Segments of which only shards remained got no plain copies back

- **Found by:** reading, after the release code was deleted.
- **Symptom:** Once the one copy that version 0.5.0 kept was lost, a segment depended on eight relays for the rest of its retention.
- **Cause:** Only holders of plain copies start repair.
- **Fix:** The answer to a shard audit includes the masks of the relay's plain copies. The auditor rebuilds up to 32 blocks that
  nobody lists, within the rate limit, and stores them, and ordinary repair makes five copies. Offering coded
  segments to the homes was rejected: they would use costly rebuilds while plain copies exist.
- **Cost:** Up to 2 kB in five answers of each audit, and a sixth copy. Two hours of a channel take about six minutes. A relay that
  falsely lists a copy prevents it, which leaves the protection of the shards.
- **Test:** `segments_of_which_only_shards_remain_get_five_plain_copies_again`.
- **Later:** A model tester read that they were first stored as further copies, which holders over two thirds full refuse. They are now
  required ones: `holders_above_two_thirds_of_their_quota_restore_plain_copies`.
