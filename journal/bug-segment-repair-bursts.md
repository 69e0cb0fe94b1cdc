# An emptied home exceeded the rate limit of repair

- **Found by:** a rerun of a model tester's script for shard repair, in which a home was erased too.
- **Symptom:** 124 to 152 Mbit/s over 5 s on real processes, against the documented 100.
- **Cause:** Bytes were charged on arrival, so 16 downloads of 4.7 MB could start at once, and half a second of unused time was
  added. The first guess, that a first offer counts as urgent, was wrong: copies are counted only after a whole round.
- **Fix:** A download is charged at its start with the length of its job's previous one, and a job's first runs alone. A timer
  resumes repair, so unused time need not carry over. Reserving the listed length was rejected: a liar could use up the rate
  without sending anything.
- **Cost:** One more round trip for each offer, and a wakeup for each segment at the limit.
- **Test:** `repair_of_large_segments_keeps_to_the_rate_limit_in_any_five_seconds`. Real processes then peaked at 106 Mbit/s in one
  run, which is the limit and one segment.
