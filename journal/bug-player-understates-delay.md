# The displayed delay was lower than the age of the frame

- **Found by:** a model tester (browser).
- **Symptom:** With the encoder suspended, the badge said "1.2 s delay" over a frame that was 2.2 s old.
- **Cause:** The text was refreshed once a second, to stay readable, and rounded to the nearest tenth.
- **Fix:** It rises at once, falls once a second, is rounded up, and includes the time until the next update. Cost: it
  reads about 0.1 to 0.2 s higher.
- **Test:** "never shows less delay than the verifier measures".
