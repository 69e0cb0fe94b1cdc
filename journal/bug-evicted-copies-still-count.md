# Evicted copies, and too few shards, still counted as copies

- **Found by:** a model that read the archive for bug-reserve-excludes-shards.md.
- **Symptom:** In the virtual network, no other relay took over an evicted copy. And with room for shards on only ten relays, a withholding
  fifth and two crashes lost saved segments, although those ten had room for whole copies.
- **Cause:** The shard code consumed `Evicted`, so the index kept the copies until a read failed. A relay also counted its one
  shard as a further copy, however few others existed.
- **Fix:** The catalog gets the event too. An audit marks each block with under eight shards plus a fifth of the relays plus two,
  at most 19, and its holder then takes a further copy.
- **Cost:** A holder audits every four minutes, so that copy can take as long. The loss of over a third of the shards can cause one too.
- **Test:** `nearly_full_relay_takes_a_supplementary_copy_and_hands_it_on_after_an_eviction`,
  `block_with_too_few_shards_for_lack_of_space_gets_supplementary_copies`.
