# A fast clock disabled wide storage

- **Found by:** A model that reviewed the code, and a model tester on real processes.
- **Symptom:** With the streamer's clock two hours ahead, no segment got shards.
- **Cause:** The age of a segment was measured on the wall clock.
- **Fix:** It is measured on the relays' time. A file of an earlier run expires only if both clocks say so.
- **Tests:** `clock_that_is_hours_ahead_costs_no_shard`.
