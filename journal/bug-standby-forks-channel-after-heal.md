# A waiting standby forked the channel just after a partition healed

- **Found by:** A model tester (recorded histories).
- **Symptom:** A standby and 5 of 12 relays were cut off for 9 s, while the streamer ended a show and began the next. Up to 17 of
  48 standbys started within 0.6 s of the heal, beside their primary (real processes).
- **Cause:** The relays caught up in order, so the standby saw the old end marker first. An end marker switched off the majority of
  homes, the wait after an outage and the check of links, all at once.
- **Fix:** An encoder that has seen another one running keeps the first two for good. An end marker that is over 3 s old when it
  arrives, or that precedes an outage, also gets the wait of 5 s and the check of links.
- **Cost:** None after a timely end marker.
- **Test:** `an_end_marker_that_arrives_after_a_heal_does_not_start_a_standby_beside_the_next_show`. Before the fix, seed 4 forked.
