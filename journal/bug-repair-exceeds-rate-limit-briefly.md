# Repair still ran 12% above its rate limit

- **Found by:** a rerun of a model tester's script for shard repair.
- **Symptom:** 112 Mbit/s over 5 s on real processes, against the documented 100.
- **Cause:** Pacing at exactly the limit lets any window hold one more segment. Test downloads started whatever the limit said, four
  at once, and a rebuild's requests in place of slow holders were not charged.
- **Fix:** Repair is paced at nine tenths of the limit, test downloads queue for it, and every request for a shard is charged.
- **Cost:** Repair of segments with three or more copies is a tenth slower.
- **Test:** `repair_of_large_segments_keeps_to_the_rate_limit_in_any_five_seconds`, `test_downloads_wait_for_the_rate_limit`.
  Real processes then peaked at 96, 84, 76 and 103 Mbit/s. That counts all received bytes, among them shards that others push.
