# A certificate from a fast clock blocked a correction

- **Found by:** A model tester, part `trust-fixes`.
- **Symptom:** After a renewal by a clock two hours ahead, a corrected domain was ignored.
- **Cause:** A certificate's new serial was the local clock.
- **Fix:** It exceeds the ledger's serials for that relay, as a denial's does.
- **Cost:** None.
- **Test:** `membership::a_corrected_domain_overrides_a_fast_clock_and_is_missed_in_a_restored_ledger`.
