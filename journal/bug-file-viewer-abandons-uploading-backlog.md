# A file viewer skipped a backlog that was still being uploaded

- **Found by:** a model tester (clients), on real processes.
- **Symptom:** a gap of 20 s after an outage and a revocation, on an uplink of 1.5 times the bitrate.
- **Cause:** once a later broadcast ran, each segment had 3.3 s, which suits only a killed publisher's last fragment.
- **Fix:** if that broadcast links more than six sequences ahead of the viewer, a segment has the usual 10 s.
- **Cost:** such a backlog that is really lost delays live play by 7 s more.
- **Test:** `slow_upload_of_a_long_backlog_is_awaited_although_a_new_broadcast_runs`.
- **Still open:** a later run of the script on a loaded machine had a gap of one segment. That was not traced.
  `known_issue_backlog_that_uploads_for_over_ten_seconds_becomes_a_gap` shows the timeout that remains.
