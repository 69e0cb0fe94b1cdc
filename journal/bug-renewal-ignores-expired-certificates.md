# A renewal from a restored ledger ignored expired and readmitted relays

- **Found by:** A model tester, part `operator`.
- **Symptom:** A relay's domain was corrected after the backup, and that certificate expired. `reissue` exited 0 and wrote the earlier domain,
  which the network refused as superseded. A readmitted relay of which the backup had only the denial got no certificate.
- **Cause:** The comparison with the relays skipped expired certificates, and counted any denial in the ledger as knowing the relay.
- **Fix:** Both are unlisted records, on which the operator decides. A readmission is compared with the denial's serial, and no longer with that
  of a later certificate. The messages for relays of 0.5.0 and for a lost ledger name the remedy.
- **Cost:** A relay that has left, and that the ledger neither lists nor denies, makes `reissue` and `init --replace` ask for `--unlisted`.
- **Test:** `membership::a_renewal_from_a_restored_ledger_covers_expired_and_readmitted_relays`, which failed for each cause.
