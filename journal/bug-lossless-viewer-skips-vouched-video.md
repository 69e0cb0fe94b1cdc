# A revocation discarded vouched video

- **Found by:** a model tester (trust).
- **Symptom:** A file viewer that was 16 s behind lost those 16 s, and hung if the show had ended. A browser replay
  lost its read-ahead.
- **Cause:** A revocation cleared the position, turned unread parts into gaps, and flushed whatever its key had
  signed, vouched or not.
- **Fix:** A lossless session takes its unread parts back, keeps its position, and asks the archive, where it waits
  2 s for a vouch. So does a pipe whose reader is behind, and both do so at a fork. A flush depends on the newest
  key that signed or vouches for a part. Cost: `live` can return some seconds later.
- **Attempts:** The seeded test found two races: a segment announced before its vouch was listed, and a revocation
  right after the end marker was read.
  1,200 seeds showed the first again before a new key, so a live session always lists a revoked range once more.
- **Test:** `vouched_backlog_is_played_after_a_revocation`,
  `video_from_the_time_of_a_compromise_is_played_after_the_revocation`,
  `revocation_does_not_flush_a_replay_of_vouched_video`.
