# A rewind did not end for five minutes after relays were destroyed

- **Found by:** CI, in three tests of `wide_storage`.
- **Cause:** The fix of bug-rewind-ignores-silent-domains.md waits at a signed end while three domains are silent. A destroyed relay
  cannot be told from one that holds a later show and will return.
- **Fix:** With no known later video, that wait is 40 s. Taking the answers of shard holders as proof was rejected: a later show
  may have been saved while they were down, or not be spread yet.
- **Cost:** A rewind omits a later show whose holders all stay silent for longer. It reports `holders_unreachable` first.
- **Test:** Those three, unchanged, and `rewind_ends_within_a_minute_although_three_domains_are_lost_for_good`.
- **Replaced by:** [an exit 1 instead of that guess](bug-rewind-ends-before-silent-show.md).
