# The push returned to homes that received nothing

- **Found by:** A model that compared 600 unseen seeds of `gust-lab explore --all-properties` with 0.5.0. All figures are simulated.
- **Symptom:** In seed 510065 a one-way partition stalled a whole channel for 5.1 s, although substitutes carried it.
- **Cause:** The homes beyond the partition repeated an old `GetParts` every 2.5 s. Each counted as an answer, so the home got
  the push back. Its window was still full of lost parts, which held back the input.
- **Fix:** That message no longer ends a home's silence. The seed now has no outage.
- **Failed attempt:** Ignoring it from responsive homes too delayed the failover past withholding homes beyond 2 s.
- **Cost:** None found. Eight seeds of `one-way-partition` have the same outages as before, so their cause is another.
- **Test:** `repeated_requests_from_homes_that_receive_nothing_do_not_return_the_push_to_them`.

## The comparison

Seeds 70034, 70047 and 70065 had been reported as regressions. Before this fix, only 70047 failed. Its viewer is eclipsed
during two partitions, and its connection to the one honest relay delivers nothing for 9 s, apparently in TCP backoff.
Seeds 510000 to 510599, also before the fix, show no general regression of liveness:

| Scenarios with | 0.5.0 | e7a6d2e |
|---|---|---|
| Any outage | 128 | 104 |
| An outage over 1, 3 and 5 s | 43, 11, 0 | 37, 10, 1 |
| A live share under 99.9% | 31 | 29 |
| Streamer's traffic over 1.5 times | 6 | 7 |
| Isolated viewers | 13 | 12 |
| Another violation | 0 | 4 |

Those four were not fixed:

- **510371, 510559:** A rewind starts in a segment that a crash of the publisher cut short, and does not continue within 10 s.
  In 510371 it keeps searching the hole after that segment, probably because the failed relays could hide a standby's broadcast
  there. [It is partly fixed](bug-rewind-waits-for-banned-home.md). 510559 no longer shows it.
- **510090:** A save takes 10.4 s, with two holders destroyed, full disks and malicious relays. The substitute that saves it
  had refused a segment, and gets no offer of it for 8 s. It [no longer reproduces](slow-save-under-random-faults.md).
- **510582:** The checker reports P2 when a thief starts a broadcast with the streamer's unrevoked key just after an end marker.
  It excuses an unlinked start only by the same author, which no viewer can know. The checker was [corrected later](checker-start-after-end.md).
