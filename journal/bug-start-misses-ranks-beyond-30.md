# A start said that no relay was reachable, although three answered

- **Found by:** a model that traced a failed set-up of `tests/regressions/saves-beyond-searched-ranks.py` in a CI run.
- **Symptom:** with 33 of 36 relays paused, `gust publish` exited 1 after 10 s with "no relay of the network is reachable" in 11 of 110 starts (real processes).
- **Cause:** its first lookups ask for 30 ranks, and it asked for more only while some home answered. In the failed starts all three
  running relays ranked beyond 30. A trace of its connections showed that they answered lookups, and were never dialled as homes.
- **Wrong guess:** that the retry budget slowed the walk through the ranks. A scripted network that lists every relay as a bootstrap relay
  started within 7 s, since a late lookup asks for all ranks.
- **Fix:** a publisher that has not started also asks for further ranks. 99 of 99 starts then succeeded, the slowest in 8 s.
- **Cost:** up to two lookups every 2 to 16 s while a start lacks relays.
- **Test:** `a_start_asks_for_further_ranks_if_the_first_30_are_silent`, which failed without the fix. The script is unchanged.
