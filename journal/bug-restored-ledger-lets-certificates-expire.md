# A renewal from a restored ledger let certificates expire

- **Found by:** A model tester, part `operator`.
- **Symptom:** `reissue` exited 0 without a usable certificate for the relays that were certified, corrected or readmitted after the backup.
- **Cause:** Its only input was the ledger.
- **Fix:** If a network file lists its key, it makes the comparison of `init --replace`. The operator still decides with `--unlisted`,
  since an automatic import would carry a thief's certificates into the ledger and past a later change of authority.
- **Cost:** One query, or 2 s if no relay answers.
- **Offline:** A restored ledger and a current one are the same bytes. The command first exited 0 with a note, which a script never reads.
  It now writes the same files and exits 4, and `gust network snapshot` carries the relays' records to the offline machine. Rejected: one
  signed statement that extends all certificates, which would also cover the unlisted ones. Every client checks expiry, and would need it too.
- **Tests:** `membership::a_renewal_from_a_restored_ledger_covers_every_relay_or_fails` and
  `membership::an_offline_renewal_from_a_restored_ledger_is_unconfirmed_until_a_snapshot_completes_it`.
