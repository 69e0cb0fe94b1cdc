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
- **Third cause:** under 100 kbit/s no part completed within any timeout, and the fetch saw only whole messages.
- **Its fix:** the driver reports the bytes of an incomplete message. While one takes over a second, bytes arrive at 8 kbit/s or more,
  and no holder has been fast in the last 6 s, the timeouts are suspended. A connection can excuse 160 KB before the next needed part.
- **Result:** on real links, 150 kB arrived at 80, 50 and 30 kbit/s in 75, 135 to 166, and 183 s. They cost 4.6 to 7 times their size,
  since every holder is asked for the first segments.
- **Its cost:** if no honest relay has just sent a segment at 200 kbit/s, one that sends slowly can prolong the wait by minutes.
- **Its test:** `fetch_succeeds_on_a_link_of_50_kbit`, which was an expected failure, and `tests/regressions/slow-link-fetch-unreachable.py`.
- **A gap in that fix:** a holder once fast stayed so, and a model tester (core fixes) failed a fetch by slowing its link midway.
  Test: `fetch_succeeds_after_its_link_falls_to_50_kbit`.
