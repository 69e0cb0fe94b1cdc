# Duplicate shards left no relay for a lost one

- **Found by:** a lead of a model tester of storage, reproduced in the virtual network.
- **Symptom:** Among 30 relays, six holders returned after their repair, and six others failed. The block stayed at 18 distinct shards.
- **Cause:** A holder takes no second shard of a block, since a liar could otherwise give every holder the same one.
- **Fix:** In its own audit, the holder of a duplicate with the higher ID exchanges it for a shard that nobody else can take. A false
  claim of a duplicate only exchanges one lost shard for another.
- **Cost:** A rebuild for each exchange. The old shard keeps its space until it expires or is evicted.
- **Test:** `holders_of_duplicate_shards_take_lost_ones`.
