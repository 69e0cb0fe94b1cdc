# A raid discarded a slow reader's backlog

- **Found by:** a model tester (clients).
- **Symptom:** 127 of 135 records before the raid were missing, with no gap and exit 0.
- **Cause:** The raid was reported on a timer, and following it ends the session.
- **Fix:** The report waits until the application has read every part that it is due up to the notice. A player that
  seeks by itself is told at once, now also during a rewind. Cost: a slow reader joins the target later.
- **Test:** `raid_is_reported_after_the_backlog_of_a_slow_reader`, `rewinding_player_is_told_of_a_raid`.
