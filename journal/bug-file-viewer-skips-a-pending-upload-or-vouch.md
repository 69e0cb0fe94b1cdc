# A file viewer declared a gap for video that was still being uploaded or vouched for

- **Found by:** a model tester (record), on real processes under CPU load, after two fixes that changed timers.
- **Symptom:** reproduced with a limited uplink. After an outage of 8 s, at 1.15 times the bitrate: 29 of 468 saved
  parts missing. After a kill, a revocation and a restart with a new key: 14 and 18 missing, as `revoked` and `unavailable`.
- **Cause:** relays can show that a segment or vouch is not stored yet, but not that it never will be. The viewer
  guessed: after 10 s, after 3.3 s for an earlier broadcast, and at once for a revoked key.
- **Rejected:** waiting 5 minutes for every hole. It keeps each file viewer from live video for that long after any
  theft or real loss, and is still a guess.
- **Fix:** the publisher signs a `BacklogNotice` of the segments and vouches that fewer than two relays hold, every 3 s
  and before a broadcast's first part. Relays pass it down the feed. A viewer skips nothing that a notice names. One
  counts for 10 s, not including outages. A publisher whose homes refuse to store announces nothing, since a viewer that
  waited would lose the live video too.
- **Cost:** one message in 3 s to each subscriber while a backlog exists. A publisher that dies with an announced backlog
  delays the gap by up to 5 minutes. With a 0.5.0 publisher, or only 0.5.0 relays on the path, the timers apply as before.
- **No fix:** a vouch or spool that nobody has begun to send, such as a later `gust key vouch`. A fetch at that time omits
  the video too.
- **Also found,** by the extended property test: a fetch that reconnected before the live links acted without the notice;
  a hole used up the last search for a vouch; and a rewind hung if a revocation followed its end marker within the
  search for a later show.
- **Tests:** `backlog_that_uploads_for_over_ten_seconds_is_awaited`, `video_whose_vouch_arrives_late_is_awaited`,
  `output_equals_the_archive_after_a_start_in_an_outage_slow_uploads_and_late_vouches` (800 seeds pass),
  `rewind_ends_although_a_revocation_closely_follows_its_end_marker`, and the tests of the notice in the publisher and
  the swarm. The four real runs then missed no part.
- **Follow-up:** a model tester (fixes) broke this three ways: a second outage at an end marker or in a rewind, a revocation
  in that outage, and a change to a key with a lower serial. A notice now expires only once a later header or notice shows the
  publisher running without it, and notices are ordered within one key. A rewind that waits at a hole reports `delayed`. Tests:
  `announced_backlog_is_awaited_while_the_publisher_is_silent`, `notice_of_a_key_counts_after_one_of_a_higher_serial`,
  `rewind_that_waits_at_a_hole_blames_neither_its_link_nor_the_relays`.
