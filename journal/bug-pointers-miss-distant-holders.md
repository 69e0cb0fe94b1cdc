# Pointers missed holders beyond rank 20

- **Found by:** a model tester of the storage fixes.
- **Symptom:** Saved segments were "not found" if over 16 full relays held an earlier show, or for a round after each multiple of 64 sequences.
- **Cause:** A relay kept the 16 best ranks, which a fetch asks anyway, and named a holder only for the blocks of its latest offer.
- **Fix:** It keeps 60, names those beyond rank 20 first, and names a holder for later sequences too.
- **Cost:** A fetch that misses something can dial more relays.
- **Not needed:** A pointer before a channel's first offer. Only the receipts of the first 20 ranks count toward a save.
- **Test:** `full_relays_do_not_displace_the_pointers_to_holders_beyond_the_searched_ranks`,
  `relays_that_block_a_channel_point_to_its_holders_beyond_the_searched_ranks`.
