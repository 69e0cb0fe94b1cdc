# A clock that jumped after the first picture lost a B-frame

- **Found by:** A model that wrote 71 encoder inputs ([encoder-inputs.md](encoder-inputs.md)).
- **Symptom:** 119 of 120 frames played. An earlier fix had covered only streams without audio.
- **Cause:** The second picture waited for its successor, because it seemed to end a pause. Meanwhile the first audio frame
  fixed the new clock at time 0, which put a B-frame before the keyframe.
- **Fix:** A message of either track ends that wait.
- **Cost:** None.
- **Test:** `the_clock_may_jump_after_the_first_picture`.
