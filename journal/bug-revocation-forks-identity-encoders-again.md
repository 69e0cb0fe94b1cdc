# A revocation restarted both forked encoders, and they forked again

- **Found by:** A model tester (trust).
- **Symptom:** Two encoders with the identity key had forked across a partition. Each `gust key revoke` cleared the mark for 0.8 s.
- **Cause:** A revocation began a new broadcast directly, without the checks of a start or a claim.
- **Fix:** It returns to those checks, so the homes choose one encoder. That start does not wait for other links because of the
  missing head, which it knows to be its own. Otherwise a waiting standby would delay it by 10 s.
- **What failed:** Applying the high-water mark, which is one segment ahead, delayed the start by another second. The run knows its
  last sequence, and uses that.
- **Cost:** Two round trips, mostly within the wait for the next second.
- **Tests:** `one_of_two_forked_identity_encoders_continues_after_a_revocation`, which failed on its first seed, and
  `a_revocation_interrupts_a_primary_for_seconds_and_its_standby_keeps_waiting`.
