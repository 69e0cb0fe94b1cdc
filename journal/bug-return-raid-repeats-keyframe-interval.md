# A return raid within one keyframe interval repeated frames

- **Found by:** a model tester (fixes to the viewer), on real processes.
- **Symptom:** A raids B, and B raids A 4 s later. A file that was stopped meanwhile had 5 s of A twice. A viewer that was
  never stopped repeated frames too.
- **Cause:** the new session went back to A's keyframe. [The earlier fix](bug-late-return-raid-replays-video.md) only moved the
  start from which it went back.
- **Fix:** a file or pipe remembers the last part that it read of each channel in a chain of raids. A later session passes that
  broadcast's parts up to it without playing them, and declares those up to the next keyframe a gap.
- **Cost:** that gap, of under one keyframe interval. Its frames cannot be decoded after B's without the repeated ones. A byte
  stream has no gap, since each of its parts is a keyframe. Players are unchanged.
- **Tests:** `return_within_a_keyframe_interval_is_a_gap_up_to_the_next_keyframe`, `late_return_within_a_keyframe_interval_repeats_nothing`.
