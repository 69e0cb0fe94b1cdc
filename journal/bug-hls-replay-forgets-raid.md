# An HLS rewind missed a raid after a revocation

- **Found by:** a model tester (clients), on real processes.
- **Symptom:** the viewer's outage covered a revocation and a raid by the next key. It never followed the raid.
- **Cause:** at a revocation, HLS starts a new session to fetch the vouched video again. That took the notice for one from before its start.
- **Fix:** a file or pipe that plays its channel again from a sequence keeps the first session's start for notices. Relays repeat them.
- **Cost:** such a session reports a raid again that the application has ignored.
- **Test:** `replay_of_the_same_channel_is_told_of_a_raid_since_the_first_session`.
