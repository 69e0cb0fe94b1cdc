# A copy of a live encoder's state directory forked the channel

- **Found by:** A model tester (trust).
- **Symptom:** The second encoder did not wait, in up to 9 of 10 starts.
- **Cause:** A head counted as the publisher's own if its broadcast matched and its capture time preceded the start, which delayed
  input satisfies.
- **Fix:** A head is its own only if the state or spool shows that position as signed. Any later part is another encoder.
- **Cost:** A restart whose state lags the homes waits 2 s.
- **Test:** `an_encoder_with_a_copy_of_the_primary_state_waits`.
