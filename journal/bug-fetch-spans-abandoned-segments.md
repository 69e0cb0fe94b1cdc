# A fetch failed at segments that a full spool had dropped

- **Found by:** a model's audit on real processes.
- **Symptom:** after the relays' disks had been full, any range across the abandoned segments exited 1 as `unreachable`.
- **Cause:** nothing signed explained a hole inside a broadcast, and a recording may not omit one, or anyone could cut a streamer's video.
- **Fix:** the publisher signs a resumption for the segment after the hole. It goes with that segment's uploads, also after a restart, and
  through the queue of statements. Given a quorum of denials, the fetch names the hole as `not stored`, and the recording carries the
  resumption. A default fetch now also looks beyond a broadcast whose first segment is missing.
- **Rejected:** unsigned omissions. Also a new kind of statement, which relays of 0.5.0 could not decode: it is a seal of part 65,535.
- **Cost:** 0.5.0 cannot verify such a recording. Anyone can lengthen that omission, as before the start of a broadcast, and `gust verify` names it.
- **Gaps in the fix:** a model tester (core fixes) got no resumption after a pause, or after a restart with a larger spool. It now goes to
  the next spooled segment, and a restart signs one for any backlog over 8 MiB. Only that tester's scripts cover these two.
- **Test:** `segments_that_the_publisher_abandoned_are_named_and_the_rest_is_recorded`,
  `relays_get_a_resumption_after_the_segments_that_a_full_spool_dropped` and `tests/regressions/fetch-spans-abandoned-segments.py`.
