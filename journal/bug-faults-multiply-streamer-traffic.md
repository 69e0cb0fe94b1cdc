# Faults in a raid raise the streamer's traffic over 1.5 times (open)

- **Found by:** Sweeps of the lab ([random-faults.md](random-faults.md), [real-machines.md](real-machines.md)).
- **Symptom:** Four of about 650 random scenarios reach 1.6 to 1.9 times. `machines-1000` at half scale now passes with its
  own seed (1.23 times, 99.999% live), but reaches 1.57 with seed 3 (all simulated).
- **Cause:** In the four traces the excess was segments uploaded from the spool, because the homes had not saved them in
  three domains or made five copies, and in one also repeated parts of failovers. Where relays cannot pass a segment on,
  each missing domain costs a copy, and holding it back would delay the save. In `machines-1000` a segment has 2 KB, so six
  freshness answers a second and the links to substitutes outweigh the stream. That does not grow with the audience.
- **Failed attempt:** Uploading no spare copies during a broadcast left all four seeds over the limit, at 1.62 to 1.85.
- **A second sweep:** 7 of seeds 510000 to 510599 reach 1.5 to 2.6 times (0.5.0: 6), all with a partition. In the six that were
  traced, the excess is mostly its backlog: one or two uploads of each unsaved segment.
- **A second attempt:** Receipts for repaired segments took `backlog-in-raid` from 2.25 to 1.04 times, but delayed three saves by 12 s: see
  [recovery-under-load.md](recovery-under-load.md#still-open).
- **Test:** `known_issue_faults_multiply_the_streamers_traffic`.
