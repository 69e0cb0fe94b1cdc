# A renewal denied a readmitted subject again

- **Found by:** A model tester of earlier fixes, by reading. Another model showed it on real processes.
- **Symptom:** After `gust network deny --undo --output FILE`, and before that file was submitted, `reissue --unlisted keep` put the denial
  back into the ledger with a newer serial.
- **Cause:** Any denial on the relays that was not in force in the ledger counted as unlisted.
- **Fix:** It counts only if the ledger has no later readmission. A later certificate does not count as one.
- **Related:** The denial of a relay without an advertisement is imported as a channel's, and `deny --undo RELAY` left it in the ledger. A readmission
  now lifts the denial of its key in either form.
- **Tests:** `membership::a_renewal_keeps_a_readmission_that_is_not_yet_submitted` and
  `readmission_of_a_relay_lifts_its_denial_that_was_imported_as_a_channel`.
