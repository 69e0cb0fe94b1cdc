# A pipe that joined while the encoder was stopped did not exit at the end

- **Found by:** a model tester (clients), on real processes. 0.5.0 has it too.
- **Symptom:** a pipe or `--hls` viewer that joined over 30 s after the last keyframe stayed `stalled` after the signed end.
- **Cause:** it waited for a keyframe, and only a released end marker ended a session.
- **Fix:** such a session passes an end marker that was signed after its start.
- **Test:** `viewer_that_joins_long_after_the_last_keyframe_ends_with_the_broadcast`.
