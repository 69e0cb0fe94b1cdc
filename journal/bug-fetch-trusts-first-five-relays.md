# Five colluders made a fetch deny a saved segment

- **Found by:** A model tester, part `lookup`.
- **Symptom:** `were not found` in 0.5% of fetches with 8 colluders among 18 bootstrap relays, and in every fetch behind
  a malicious seed.
- **Cause:** Only the first five contacts were asked for the storage order, and one seed or the cache supplied all five.
  A contact that the order had already named was never asked.
- **Fix:** A recording, and every wide search, asks 16 contacts, which the sources supply in equal shares. The homes
  have a quorum only once those have answered or failed.
- **Cost:** Up to 11 more connections for each fetch. A rewind pays them only if the homes lack a segment, and a live
  viewer never does.
- **In a raid:** `scenarios/raid.toml` passes. Against 0.5.0, with other fixes in the build too, join p99 rose from
  1,548 to 1,671 ms and save p99 from 557 to 700 ms (simulated, one seed).
- **Test:** `fetch::lookup::a_seed_or_cache_of_colluders_does_not_hide_saved_segments`.
