# A publisher stayed on one relay although six were up

- **Found by:** A model tester (record).
- **Symptom:** With the first 29 of 35 ranks down, it used only the 30th for 30 s or longer.
- **Cause:** It knows 30 ranks. For more it asked the relay that had last answered a lookup, and random ones. Nearly all were down.
- **Fix:** One of the two lookups of each round goes to a responsive home. The homes take turns.
- **Cost:** None.
- **Not changed:** The copies on those ranks [do not count as saved](bug-saves-beyond-searched-ranks.md), since no fetch would
  find them. The tester's script expects that they do.
- **Test:** `the_last_known_relay_is_asked_for_further_ranks`.
