# The embedding test failed now and then in CI

- **Found by:** CI.
- **Symptom:** "is controlled from a script" stayed `live` after `seekTo(timeline.first)`.
- **Cause:** The log dates the seek 1.2 s after the start of the first sequence, just before the second was announced. The
  timeline's first second was thus also its last, and a seek to the end correctly means live. It was not reproduced.
- **Fix:** The test first waits for a timeline of two sequences. Its assertions are unchanged.
