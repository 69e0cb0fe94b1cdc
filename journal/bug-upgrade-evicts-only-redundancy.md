# Upgraded full relays evicted the only redundancy of saved shows

- **Found by:** a model tester of the relay fixes.
- **Symptom:** After full 0.5.0 relays were upgraded, all shards were gone, and two crashes lost saved shows.
- **Cause:** The new eviction of shards assumed five plain copies, which version 0.5.0 had released.
- **Fix:** A store evicts only shards that this run wrote while the first ten ranks of their channel had no 0.5.0 relay. Marking
  evictable files on disk would have spared a restart this cost, for a further format.
- **Cost:** For two hours after a restart, earlier shards can keep a full relay from saving.
- **Test:** `shards_that_may_have_replaced_plain_copies_are_not_evicted`, and the script of the report.
