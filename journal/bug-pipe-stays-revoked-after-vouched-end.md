# A pipe stayed `revoked` although its show had a vouched end

- **Found by:** a model tester (clients), as a lead, and by another on real processes, with an end that the next key signed.
- **Symptom:** the pipe was cut off while the show ended and its key was revoked. It never exited, and a file did.
- **Cause:** at a revocation a pipe gives up its position and waits for a live keyframe, so it never asked the archive.
- **Fix:** if it may be behind and no new key is live, it takes the position back and continues as a file does. So it does once
  a later key is known to have ended the show. A player then skips to that end, with a gap.
- **Cost:** such a pipe plays the vouched backlog of a show without an end too.
- **Regression, found by a model tester of this fix:** the first version took the position back at the first `revoked`, before the
  new key's head arrived, and kept it. A player on that pipe stayed 30 s behind. Relays must now have shown no broadcast for 2 s, and a
  running one returns the pipe to the live edge. It enters the new key's broadcast at its start only within 5 s: `pipe_resumes_at_the_live_edge_of_the_next_key_after_an_outage`.
- **Second regression, found by another:** a raid was reported within those 2 s, so the video before it was lost without a gap. A delayed raid
  now takes the position back at once: `pipe_gets_the_video_before_a_raid_that_follows_a_revocation`.
- **Tests:** `pipe_that_was_cut_off_ends_at_the_vouched_end_of_a_revoked_key`,
  `outage_over_a_revocation_and_the_end_of_the_next_key_ends_a_pipe_or_player`.
