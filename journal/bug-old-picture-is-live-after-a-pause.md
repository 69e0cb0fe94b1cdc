# The picture from before an encoder's pause was labelled live

- **Found by:** a model tester (connectors), on real processes.
- **Symptom:** for up to 2 s after each resumption, a picture of 8 to 10 s was "Verified live".
- **Cause:** the first new fragment began where the last had ended, so the repeats of the old picture got its capture
  time.
- **Fix:** a fragment begins at its first picture, also if it has audio.
- **Test:** `a_fragment_after_a_pause_of_the_encoder_does_not_cover_the_pause`.
