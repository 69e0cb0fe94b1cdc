# A fetch on a slow link called healthy holders unreachable

- **Found by:** a model tester (library), on real processes.
- **Symptom:** exit 1 after 20 s on 400 kbit/s with a deep queue.
- **Cause:** five holders shared the link, so none completed a part in 3 s. All were dropped together, again at each retry.
- **Fix:** the timeout for a part, and for a listing behind it, is five times the best interval observed, from 3 to 30 s. Each new part
  restarts the time for retries. A model link of 120 kbit/s still fails, because the second attempt allows 15 s for parts that take 20 s.
- **Second cause:** the script then still stalled for 30 s at a time. A relay sends some saved segments at a live priority, whose queue
  dropped them as stale after 3 s. A queue that holds saved data is no longer stale.
- **Cost:** if every holder withholds, the fetch fails a few seconds later.
- **Test:** `holders_that_share_a_slow_link_are_not_unreachable` and `saved_data_is_not_dropped_as_stale`.
- **Still open:** on real links, 600 kB arrived at 100, 150, 200 and 400 kbit/s, with queues of 0.2 and 2 s, but cost 2.5 to 6 times
  their size, since every holder is asked for the first segments. At 50 kbit/s the fetch exits 1:
  `known_issue_fetch_fails_on_a_link_of_50_kbit`.
