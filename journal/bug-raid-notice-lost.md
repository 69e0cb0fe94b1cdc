# Viewers lost a raid after a pause, a reconnection or a cancelled raid

- **Found by:** a model tester (clients), on real processes.
- **Symptom:** the viewer stayed on the channel, with no `raid` event.
- **Cause:** a notice over 10 s old counted as a replay, relays sent it only once, and a notice that was cancelled or
  ignored suppressed every later one to its target.
- **Fix:** a notice counts if it is from the time of the session. Relays repeat it to a subscriber that continues at or
  before it, and to other relays for 10 s. Only a pending, unrevoked notice suppresses another.
- **Test:** `notice_that_waited_out_a_long_pause_is_followed_from_its_sequence`,
  `raid_to_the_same_target_is_reported_again_after_it_was_cancelled_or_ignored`,
  `raid_notice_reaches_a_viewer_that_returns_through_a_new_relay_but_no_new_viewer`.
