# Three withholding homes and two crashes lost segments in a small network

- **Found by:** a model tester of the known bugs.
- **Symptom:** Among 15 relays, 8 of 8 saved segments could not be fetched.
- **Cause:** A network of under 24 relays had five copies and no shards.
- **Fix:** Once its five copies are settled, a repair round sends `SupplementaryOffer` to further ranks, until a fifth of the
  roster plus three have answered, at most 12. They need no audit, since that number allows for every colluder. Relays of version
  0.5.0 are passed over, and so are those of the simulator, which state no capabilities.
- **Cost:** Six copies from 15 relays on, and seven from 20. They exist about 12 s after the save.
- **Test:** `segments_without_shards_outlast_a_withholding_fifth_and_two_crashes`.
