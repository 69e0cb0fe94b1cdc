# Shard repair moved shards into one failure domain

- **Found by:** a model tester of the known bugs.
- **Symptom:** After eight crashes, repair left over 16 of 24 shards in one large domain, whose loss destroyed up to 7 of 29
  segments.
- **Cause:** Recipients were drawn at random from the first 39 ranks, failed relays included, and the plain copies were gone.
- **Fix:** Homes no longer release plain copies; see bug-shrinking-roster-loses-spread-segments.md. A lost shard goes to the
  domain with the fewest, and an audit asks one further rank for each silent relay, up to rank 60.
- **Cost:** An audit that finds over three silent relays repeats its first query.
- **Test:** `lost_shards_go_to_the_domains_that_hold_the_fewest`,
  `repair_outlasts_the_loss_of_more_holders_than_the_code_tolerates`.
