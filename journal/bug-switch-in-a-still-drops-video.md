# A change of quality during a long still picture dropped video

- **Found by:** a model tester (connectors), on real processes.
- **Symptom:** a pipe got 215 of 420 frames, with no gap.
- **Cause:** after 30 s without a picture, audio-only parts are keyframes. The viewer switched at one, and the new
  rendition could not be decoded until its next real keyframe.
- **Fix:** a switch needs a slice that differs in length from the audio's.
- **Test:** `switch_waits_for_a_picture_during_a_long_still`.
