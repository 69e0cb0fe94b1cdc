# Shard repair ignored the rate limit

- **Found by:** a model tester of storage.
- **Symptom:** A repairing relay downloaded 170 Mbit/s, against the documented 100.
- **Cause:** Rebuilding a block was charged only to the CPU budget.
- **Fix:** It is charged to the same byte rate as the repair of segments.
- **Cost:** Shard repair is slower, and shares the rate.
- **Test:** `shard_repair_keeps_to_the_rate_limit`.
- **Still open:** A later run erased a home too, and measured 124 Mbit/s. By reading, an emptied home counts only the offers
  that have arrived, so it starts at the rate for segments with under three copies although four exist.
