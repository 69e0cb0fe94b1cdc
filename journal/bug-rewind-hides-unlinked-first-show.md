# A rewind by a duration omitted an earlier show on silent relays without a gap

- **Found by:** a model tester (history), by reading. Reproduced with scripted relays.
- **Symptom:** three domains were silent and held a show that the next did not link to. The rewind began with the next.
- **Cause:** [the rule for silent domains](bug-rewind-ignores-silent-domains.md) applies only after the first part, and the time before a first show is no gap.
- **Fix:** without a conclusive search, that time is an `unavailable` gap. So is such time between shows after the 5 minutes, which was a `restart`.
- **Rejected:** waiting, since then no rewind by a duration would start for 5 minutes while three domains are down.
- **Cost:** the gap is declared although there may have been no show.
- **Test:** `rewind_declares_a_gap_where_silent_relays_may_hold_an_unlinked_first_show`.
