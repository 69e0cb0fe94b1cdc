# A restored ledger reverted a relay's weight

- **Found by:** A model tester, part `operator`.
- **Symptom:** After `init --replace` and `reissue`, a relay of 50 Mbit/s was certified for 1,000 again.
- **Cause:** The comparison with the relays covered only the domain.
- **Fix:** It covers the weight too.
- **Cost:** None.
- **Test:** `membership::a_changed_weight_is_missed_in_a_restored_ledger`.
