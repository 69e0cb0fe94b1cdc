# One slowly listing relay held commands for 2.5 s per sequence

- **Found by:** a model tester (robustness), on real processes.
- **Symptom:** 75 s for 30 segments in `gust verify --network`, `gust key vouch` and `gust fetch`.
- **Cause:** 512 claims of one sequence counted as a full page, and nothing bounded the total wait.
- **Fix:** only 48 claims of a sequence count. Larger pages would still have cost minutes, so each relay may also keep a search that has a
  quorum waiting for 8 s in all.
- **Cost:** None.
- **Test:** `relay_that_lists_slowly_in_small_pages_delays_an_exchange_once`.
