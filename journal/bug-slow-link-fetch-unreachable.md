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
- **Fourth cause:** the script once ran over 600 s at 30 kbit/s. Five holders shared the link for one segment, so each needed 200 s.
  A relay disconnected a reader after 60 s without an acknowledged segment, and as idle after 30 to 60 s. The fetch then began the segment
  again. It finished only when TCP happened to favour one connection.
- **Its fix:** 3 s after the link is found saturated, the fetch keeps the fastest connection and closes the other downloads. It races again
  if the leader delivers under a third of what all did together, with a race twice as long, and otherwise after 30 s at the end of a segment.
  A relay allows a reader a further millisecond for each byte of its oldest segment, and does not count it as idle.
- **Not built:** resuming a segment at a part. From another holder, a broken link would not show which of the two lied. From the same one,
  it would not help while one part takes longer than the timeout.
- **Result (real links, one run each):** 61, 97 and 100 s instead of 73, 127 and 206 s at 80, 50 and 50 kbit/s. A segment then crossed the link
  once for each request, and the rest of the cost was the search for the show's bounds, which downloaded it twice more.
- **Its tests:** `slow_link_carries_each_segment_about_once` and `reader_keeps_its_connection_for_as_long_as_its_segment_takes_at_8_kbit`.
- **With the fetch on records** the four links took 24, 47, 38 and 89 s. At 30 kbit/s the first 40 s went to twelve handshakes that timed out behind one
  another and were redialled. Bytes on a connection without a download now postpone the timeouts of first answers, for at most 15 s: 62 to 90 s in
  four runs, against 89 and 98 s. The limit is 42 s. Deriving a part's timeout from the fastest first listing gained nothing (62 to 91 s in six runs), and
  was not kept. What remains is that the read of the records and the search dial each relay separately.
