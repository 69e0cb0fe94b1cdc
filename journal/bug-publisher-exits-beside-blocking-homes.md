# A start failed as not admitted although relays carried the channel

- **Found by:** A model tester (core fixes).
- **Symptom:** With 30 of 40 relays blocking a channel, 3 of 24 publishers exited and asked for a grant.
- **Cause:** Refusals by every known rank counted as conclusive, although the query had asked for only 10 or 30.
- **Fix:** After an answer of such a length, a lookup of 64 ranks comes first.
- **Failed attempt:** That alone hung, since a publisher without a responsive home did not look beyond 30 ranks. A refusal
  now counts as an answer there.
- **Cost:** A true denial can be reported about 6 s later.
- **Later:** [Ranks up to and beyond 64](bug-refused-start-gives-wrong-reason.md).
- **Test:** `refusals_by_the_first_30_ranks_end_a_start_only_if_no_later_rank_carries_the_channel`.
