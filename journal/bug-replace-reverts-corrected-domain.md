# Replacing the authority reverted a corrected domain

- **Found by:** A model tester, part `trust-fixes`.
- **Symptom:** With a restored ledger, `init --replace` exited 0, and brought back an old domain and a lifted denial.
- **Cause:** The comparison with the relays looked only for subjects that the ledger lacked.
- **Fix:** It also lists readmissions and domains that are newer than the ledger's.
- **Cost:** None.
- **Test:** `membership::a_corrected_domain_overrides_a_fast_clock_and_is_missed_in_a_restored_ledger`.
