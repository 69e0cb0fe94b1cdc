# Two paused relays delayed a default fetch beyond 10 s

- **Found by:** a model tester (client fixes), on real processes.
- **Symptom:** 11.3 s for 60 kB, if the second relay paused during the fetch.
- **Cause:** each probe restarted the search, which waited again for a relay that had failed and was being redialled.
- **Fix:** a fetch that retries waits for such a relay only if it has no quorum without it. The same case takes 6.1 s.
- **Cost:** None.
- **Test:** `silent_relays_delay_the_probes_of_a_fetch_only_once`.
