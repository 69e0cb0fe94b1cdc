# Two silent relays of three blocked every new viewer

- **Found by:** A model tester, part `trust-fixes`.
- **Symptom:** An exported key and a rewind stayed `unconfirmed`, although the third relay was honest.
- **Cause:** The first fix for revoked keys never accepted one relay's word while any other was silent.
- **Fix:** Two relays may crash, so with at most two silent it is accepted after 10 s.
- **Cost:** A lone colluder can play a revoked key if the only two other relays of a link are silent for 10 s.
- **Test:** `record_quorum::a_joiner_plays_after_a_timeout_while_two_of_three_relays_are_silent`.
