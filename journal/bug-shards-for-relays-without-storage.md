# Shards were sent to relays that do not store

- **Found by:** a model tester, on real processes.
- **Symptoms:** lost shards went to relays with `storage = false` in every audit, and were never replaced. A relay without traffic credit got a shard of every block, and never regained credit.
- **Cause:** such a relay claimed capacity in its listing, and neither auditors nor homes read its advertisement.
- **Fix:** it claims none, and is sent no shard and no offer. An auditor also sends each relay one shard of a block at most, since a colluder could attract and drop every repair.
- **Tests:** `lost_shards_go_only_to_relays_that_store_and_have_not_dropped_one` and `home_sends_no_shard_to_a_holder_without_storage`.
