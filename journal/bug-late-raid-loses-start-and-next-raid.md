# A viewer that followed a raid late lost the target's start, and its next raid

- **Found by:** a model tester (connectors), on real processes.
- **Symptom:** a file lacked 8 s of the target, with no gap. An HLS viewer ended with the target although that had
  raided on.
- **Cause:** the session began between keyframes. One that began at a sequence dated notices by the wall clock, and
  relays forgot a notice with the feed of its ended show.
- **Fix:** both kinds of session stand for a live join at the time of the raid. A relay keeps the notices of up to 4,096
  channels.
- **Test:** `late_raid_starts_at_the_keyframe_before_its_notice`,
  `raid_that_is_followed_from_a_sequence_leads_to_the_next_raid`,
  `viewer_that_returns_at_the_live_edge_is_told_of_a_past_raid`.
