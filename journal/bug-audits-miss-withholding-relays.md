# A relay can pass audits and withhold from clients: no fix

- **Found by:** an old simulation, and reading.
- **Why there is no fix:** A colluder can store and serve correctly until the honest holders crash. Until then no test tells it from
  an honest relay. Test downloads of shards would fail likewise, since a colluder can rebuild any shard that it lists.
- **What holds:** The number of copies no longer rests on audits: it allows for every colluder of a fifth and two crashes. Shards
  are weaker after repeated losses: each colluder among 39 ranks can hide one lost index, in place of each among 24. The five plain
  copies remain beside them.
- **Test:** `colluders_that_pass_every_audit_and_withhold_later_cause_no_loss`.
