# A publisher saved on ranks that no fetch asks

- **Found by:** a model that looked for a bound on where a save can be, by reading and then on 36 real relays.
  A model tester (record) found it too, just after an outage and with every relay up.
- **Symptom:** a publisher in a partition with three late ranks reported 13 segments as saved. On the other side a default
  fetch returned the previous show with exit 0 and no note, since all 20 ranks that it asks had answered.
- **Cause:** receipts counted from any of 64 ranks, so the sets that save and the set that shows absence did not intersect.
- **Fix:** receipts and acknowledged statements count only from the first `SEARCHED_RANK_COUNT` ranks. Later ones still carry
  and store the stream.
- **A gap in the fix:** a channel that the first ranks block could no longer be saved. Publishers and clients now pass over those
  relays, whose listings say so: `search_asks_a_further_rank_for_each_relay_that_blocks_the_channel`. That also fixes a default fetch
  of such a channel, for which a model tester (save fixes) got "not found" because no pointer overlapped the listed page.
  Relays of 0.5.0 do not say so, as another model tester (core fixes) showed, so a publisher does not pass over them.
- **Rejected:** asking 64 ranks. With 2% of the relays down, three of 64 are silent for 14% of channels, and three of 20 for 0.7%.
- **Cost:** a publisher that reaches under three domains of those ranks keeps its spool until the partition ends. On a side with
  half, a third or a tenth of a large network, that is 0.02%, 1.8% or 68% of channels (calculated).
  A domain with little weight may have none of those ranks, and then cannot stand in for a large one. For 0.5.0 publishers, [relays apply the rule](bug-old-publisher-saves-beyond-searched-ranks.md).
- **Test:** `tests/regressions/saves-beyond-searched-ranks.py`, and
  `a_start_with_27_of_30_relays_paused_stores_within_8_s_and_saves_only_on_searched_ranks`, whose predecessor demanded the unsafe save.
  So did `every_command_works_while_27_of_30_relays_are_paused`, whose survivors are now the last that can save.
  So did the checker in seed 681, whose deadline for a save now runs while three domains of those ranks are in reach.
