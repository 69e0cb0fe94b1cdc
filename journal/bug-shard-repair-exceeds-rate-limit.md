# Shard repair ignored the rate limit

- **Found by:** a model tester of storage.
- **Symptom:** A repairing relay downloaded 170 Mbit/s, against the documented 100.
- **Cause:** Rebuilding a block was charged only to the CPU budget.
- **Fix:** It is charged to the same byte rate as the repair of segments.
- **Cost:** Shard repair is slower, and shares the rate.
- **Test:** `shard_repair_keeps_to_the_rate_limit`.
- **Later:** A run that erased a home too measured 124 Mbit/s; see bug-segment-repair-bursts.md.
