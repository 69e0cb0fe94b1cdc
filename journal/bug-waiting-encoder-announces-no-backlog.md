# A waiting encoder announced no backlog

- **Found by:** A model tester (trust fixes).
- **Symptom:** A primary resumed behind its standby and uploaded its spool slowly. A rewind skipped those segments and exited 0.
- **Cause:** A notice is dated by the broadcast's clock. A waiting encoder has none, and neither has one that was paused
  after its end marker.
- **Fix:** Both date their notices by the relays' median time.
- **Cost:** One message for each home every 3 s while such a backlog lasts.
- **Test:** `backlog_is_announced_after_a_pause_although_no_broadcast_follows`.
