# An encoder that took the channel back continued between keyframes

- **Found by:** A model tester (connectors).
- **Symptom:** After a pause, a standby's turn and a failback, every output had 7 s of garbage. If the standby had other tracks,
  `gust verify --output` and `gust export` refused the whole show.
- **Cause:** Readers take a hash link as proof that the media continues, and the new broadcast linked to the standby's last part.
- **Fix:** Such a broadcast starts with an empty part that is flagged as a discontinuity, after which readers wait for a keyframe.
  Dropping the input before that keyframe would have helped old readers too, but accepted input must be signed.
- **Cost:** Outputs omit those frames. Readers of 0.5.0 ignore the mark.
- **Test:** `a_paused_encoder_marks_a_discontinuity_only_if_another_took_over_meanwhile`,
  `an_encoder_that_takes_the_channel_back_resumes_at_its_next_keyframe`.
