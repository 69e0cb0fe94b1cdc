# A pipe got no backlog before a raid unless that show had ended

- **Found by:** a model tester (clients), on real processes.
- **Symptom:** the 8 s before the raid were a `late` gap, against docs/failover.md, and the target then played from the time of the raid.
- **Cause:** only an end marker made a pipe fetch what it had missed.
- **Fix:** so does a delayed raid, until it is reported.
- **Cost:** like a file, the pipe follows the raid only after that backlog, and waits for its holders for up to 5 minutes.
- **Regression, found by a model tester of this fix:** with `--ignore-raids`, the backlog left a player 12 s behind. That option now clears
  `ViewerConfig::follows_raids`: `pipe_that_ignores_raids_resumes_at_the_live_edge`.
- **Tests:** `late_raid_leaves_its_channel_where_a_live_viewer_did`, `pipe_gets_a_gap_up_to_a_raid_that_no_video_follows`.
