# A fetch on a slow link called healthy holders unreachable

- **Found by:** a model tester (library), on real processes.
- **Symptom:** exit 1 after 20 s on 400 kbit/s with a deep queue.
- **Cause:** five holders shared the link, so none completed a part in 3 s. All were dropped together, again at each retry.
- **Fix:** the timeout for a part, and for a listing behind it, is five times the best interval observed, from 3 to 30 s. Each new part
  restarts the time for retries. A model link of 120 kbit/s still fails, because the second attempt allows 15 s for parts that take 20 s.
- **Cost:** if every holder withholds, the fetch fails a few seconds later.
- **Test:** `holders_that_share_a_slow_link_are_not_unreachable`.
