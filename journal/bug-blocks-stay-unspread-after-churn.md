# Blocks stayed unspread after churn

- **Found by:** the lab, in seeds 205, 301 and 302 of `volunteers.toml`.
- **Symptom:** for over 120 s, some blocks had too few shards, so their segments had only five copies and the publisher's file.
- **Causes,** from `--seed 301 --trace streamer:3`, where one block's uploads were refused by nine relays in three rounds:
  1. Seven were colluders beyond the 60 ranks that take shards. Their short lists had disputed the honest ranks from 11 on, of which the publisher's last full list was 90 s old. It asked for another only if it had never had one.
  2. Two were within the first ranks. Repair fills the spare holders 40 s after a block, and a relay refused a second shard without saying that it had one. That they had one is inferred; a test in virtual time shows the effect.
- **Fix:** a block that needs spare holders makes the publisher ask its homes for the full order, with the usual backoff. A spare answers with the receipt of the shard that it holds, which counts if that shard lacked one.
- **Tests:** `every_shortage_of_shard_holders_refreshes_the_storage_order` and `a_block_is_spread_if_repair_gives_the_spare_relays_its_missing_shards_first`.
- **Result,** simulated: seeds 301 and 302 keep every property. Seed 301 had 30 violations before. Both fixes were measured only together, and any change of a message draws another run, so two passes are weak evidence by themselves.
