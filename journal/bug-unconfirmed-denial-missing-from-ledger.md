# A denial in force was missing from the ledger

- **Found by:** A model tester, part `operator`.
- **Symptom:** `deny` exited 1 with two bootstrap relays down, took effect anyway, and was lifted by the next change of
  authority.
- **Cause:** The ledger was written after a confirmed delivery.
- **Fix:** Grants and denials enter the ledger after their verification and before they are sent. A tail of zeros or
  half a character, as a crash can leave, no longer makes the ledger unreadable.
- **Cost:** The ledger can list a record that reached no relay. Its command exited 1.
- **Test:** `membership::an_unconfirmed_denial_is_in_the_ledger` and `a_tail_of_zeros_or_half_a_character_is_skipped`.
