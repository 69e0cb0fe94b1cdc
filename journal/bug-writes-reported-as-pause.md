# `gust watch` gave `paused` as a stall reason

- **Found by:** a model tester of robustness.
- **Symptom:** A viewer that wrote to `/dev/null` emitted `paused` while it started. On a slow link, the reason alternated between that
  and the true one.
- **Cause:** The command pauses the viewer during each write, and any pause outranked the other reasons.
- **Fix:** A pause counts once it has lasted 0.5 s.
- **Cost:** A true pause is named that much later.
- **Test:** `only_a_lasting_pause_is_given_as_the_reason`.
