# One flipped bit in the state kept a channel off the air

- **Found by:** A model tester (packaging).
- **Symptom:** The publisher waited 2,000,000,001 s for an unused sequence.
- **Cause:** The high-water mark was used unchecked.
- **Fix:** The mark is at most two above the state's other sequences. A state that breaks this is discarded with a warning that
  names the file.
- **Also considered:** Ignoring a mark far above the clock. That is the case in which it is needed.
- **Cost:** None.
- **Test:** `a_high_water_mark_that_contradicts_the_rest_of_the_state_is_discarded`.
