# A rewind by a duration began between keyframes

- **Found by:** a model tester (clients), as a lead. Reproduced with scripted relays.
- **Symptom:** the frames up to the next keyframe were missing. In the last interval of an ended show, a pipe exited 0 with none.
- **Fix:** a file or pipe goes back to the preceding keyframe, as after a slow join. An explicit sequence stays exact, and a pipe that
  then gets no keyframe exits 1, as a file does.
- **Cost:** the output starts up to one keyframe interval earlier.
- **Test:** `rewind_by_a_duration_begins_at_the_preceding_keyframe`, `pipe_that_gets_video_without_a_keyframe_is_an_error`.
