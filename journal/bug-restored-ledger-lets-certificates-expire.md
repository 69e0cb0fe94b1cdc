# A renewal from a restored ledger let certificates expire

- **Found by:** A model tester, part `operator`.
- **Symptom:** `reissue` exited 0 without a usable certificate for the relays that were certified, corrected or readmitted after the backup.
- **Cause:** Its only input was the ledger.
- **Fix:** If a network file lists its key, it makes the comparison of `init --replace`. The operator still decides with `--unlisted`,
  since an automatic import would carry a thief's certificates into the ledger and past a later change of authority.
- **Cost:** One query, or 2 s if no relay answers.
- **No fix offline:** A restored ledger and a current one are the same bytes, and the command must work offline. It says that it could
  not compare. Relays of 0.5.0 cannot list their records, which has the same result.
- **Tests:** `membership::a_renewal_from_a_restored_ledger_covers_every_relay_or_fails` and
  `membership::known_issue_offline_renewal_from_a_restored_ledger_omits_later_relays`.
