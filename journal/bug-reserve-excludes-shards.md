# Relays over two thirds full took no shards or further copies

- **Found by:** a model tester of the relay fixes.
- **Symptom:** With a third of every disk free, three withholding homes and two crashes could lose a saved segment.
- **Cause:** The reserve dated from before eviction existed.
- **Fix:** Evictable data may use all free space. It never evicts anything itself, so a refusal sends it to a relay that has room.
  A smaller reserve was rejected: any reserve wastes space, and a shard that is evicted just after its receipt is repaired like a lost one.
  After an eviction or a refusal, repair brings none for four minutes, and health reports `storage_low`. Shards that cannot be
  evicted, because a 0.5.0 home may have released the plain copies, keep the old limit. Further copies cover those channels above it.
- **Cost:** Disks can be full of evictable data. Relays that share a file system smaller than their quotas cannot evict each other's.
- **What remains:** Relays with less than eight times the stream's size cannot hold every shard, and say so.
- **Test:** `shards_use_all_free_space_and_never_cause_a_refused_save`,
  `nearly_full_relay_takes_a_supplementary_copy_and_hands_it_on_after_an_eviction`.
