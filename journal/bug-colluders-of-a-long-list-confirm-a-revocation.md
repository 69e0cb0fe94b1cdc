# The colluders of a long bootstrap list confirmed a revocation

- **Found by:** A model, by reading.
- **Symptom:** If the honest relays needed over 3 s, five colluders among 25 listed relays ended `gust key revoke` with success. No honest relay held the record.
- **Cause:** The submission needed five bootstrap relays, and three after 5 s, however long the list was.
- **Fix:** Until 25 s, a revocation also needs more than a third of the list, up to the 16 that a healthy submission asks anyway.
- **Cost:** If under a third of nine or more listed relays answer, the command exits after 25 s in place of 3 to 5 s. The record spreads as early as before.
- **Remains:** After 25 s two relays suffice, since a stale list must not prevent a revocation. A list of 128 can hold 16 colluders.
- **Test:** `submit::a_fifth_of_a_long_bootstrap_list_does_not_confirm_a_revocation_while_the_others_are_silent`.
