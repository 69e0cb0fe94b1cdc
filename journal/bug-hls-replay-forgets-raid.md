# An HLS rewind missed a raid after a revocation

- **Found by:** a model tester (clients), on real processes.
- **Symptom:** the viewer's outage covered a revocation and a raid by the next key. It never followed the raid. If the
  show had ended too, it followed it at once, and dropped 14 s of vouched video without a gap.
- **Cause:** at a revocation, HLS starts a new session to fetch the vouched video again. That took the notice for one from before its start.
  In the second case the first session's report was still unread, and overtook the replay.
- **Fix:** a file or pipe that plays its channel again from a sequence keeps the first session's start and notice.
  A session's unread report ends with it.
- **Cost:** such a session reports a raid again that the application has ignored.
- **Tests:** `replay_of_the_same_channel_is_told_of_a_raid_since_the_first_session`, `unread_raid_follows_the_replay_of_its_channel`.
