# A show was not found just after its first ranks stopped blocking it

- **Found by:** a model tester (core fixes), on real processes.
- **Symptom:** 55 of 60 relays restarted without their allow lists, and for under 15 s a fetch said "not found" with three holders up.
- **Cause:** the search returns to 20 ranks, and the pointers to the later holders were only in memory.
  With an earlier show on the homes, a default fetch returned that one with exit 0.
- **Fix:** while three homes have run for under a minute, a wide search asks 64 ranks. Distant holders offer to every home, so
  otherwise one that answers has the pointers. Silence beyond the usual ranks fails nothing. A viewer does this only if no home
  lists any segment of the channel, since all file viewers search at once after an outage.
- **Rejected:** a relay that lists itself as blocking after each start. Publishers would then count receipts of later ranks.
- **Cost:** up to 44 more connections for such a search.
- **Left out:** [later holders that are unreachable](bug-silent-holders-behind-former-block.md).
- **Test:** `show_behind_relays_that_have_restarted_without_their_block_is_found` and
  `show_is_found_just_after_the_relays_that_blocked_it_restart_without_the_block`. On 36 real relays, the first of 12 fetches was
  wrong before the fix, and none after it.
