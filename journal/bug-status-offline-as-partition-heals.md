# `gust status` said `offline` as a partition healed

- **Found by:** a model tester's recorder, on real processes: 6 of 75 queries of a live channel during partitions.
- **Cause:** the state was read during the partition, and the quorum that should confirm it was reached after it. Each
  wrong answer came within 0.8 s of the healing.
- **Fix:** the query is repeated if the quorum took over 0.9 s, or if a relay lists a recent segment beyond the head. If
  three domains still do after the third query, the command exits 1.
- **Cost:** up to two more queries of 2 s each, which one lying relay can cause.
- **No fix:** a publisher that is cut off together with one or two domains looks exactly like a killed publisher with those
  domains down. Failing there would fail every query of a crashed show while one relay is down.
- **Test:** `answer_from_before_the_end_of_a_partition_is_not_confirmed`.
