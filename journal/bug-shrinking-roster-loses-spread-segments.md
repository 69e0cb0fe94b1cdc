# Spread segments were lost when relays left slowly

- **Found by:** a model tester of storage.
- **Symptom:** A network shrank from 24 relays to 6, two every 31 s, and lost 28 of 29 segments.
- **Cause:** Homes deleted their plain copies once a block was spread, and never repaired the one that stayed. Shards need eight
  relays.
- **Fix:** The release code, its markers and its message are deleted: a receipt binds its relay to the copy. Shards stay as the
  defence against colluders. They are stored only while a relay is under two thirds full, and evicted when a save needs their
  space. Restoring plain copies from a failing audit was the alternative, but it would have left the seven other faults of release.
- **Cost:** Storage takes 8 times the stream instead of 4.2. A segment of which version 0.5.0 left only shards is served from
  them, but gets no plain copy again.
- **Test:** `spread_segments_outlast_a_network_that_shrinks_below_eight_relays`,
  `copies_that_an_earlier_version_released_are_served_and_restored`, `shards_are_evicted_before_a_save_is_refused`.
