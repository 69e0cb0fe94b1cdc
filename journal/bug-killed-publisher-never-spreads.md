# The segments of a killed publisher were never spread

- **Found by:** a model tester of the known bugs.
- **Symptom:** With 30 relays, three withholding homes and two crashes lost 10 of 10 segments.
- **Cause:** Only the publisher can sign a block.
- **Fix:** Homes send the supplementary offers of bug-withholding-homes-lose-segments.md for segments older than 55 s, and
  each receiver downloads those of which it holds no shard. Telling the homes which blocks are spread was the alternative, but it
  needs reports, markers and trust in the spreader.
- **Cost:** Up to seven more offers from each holder in each round, and up to 12 copies of a segment without shards. A colluding
  spreader that gives shards only to those ranks, just before the publisher dies, leaves that block at five copies.
- **Test:** `segments_without_shards_outlast_a_withholding_fifth_and_two_crashes`.
