# `certify` from a restored ledger undid a corrected domain

- **Found by:** A model tester, part `operator`.
- **Symptom:** After a renewal without `--domain`, the old domain was back, and `saved` counted one operator twice.
- **Cause:** Every certificate from `certify` got a new serial. [The same fix of `reissue`](bug-reissue-overrides-later-decisions.md) had missed it.
- **Fix:** Only `--domain` takes a new serial, and `--weight-mbit` adds one to the previous. A newer certificate in the output file
  takes precedence over the ledger. `reissue` also took the serial of a later readmission, and now takes the certificate's own.
- **Cost:** The relay ignores such a renewal and reports `certificate_superseded`.
- **Test:** `membership::a_renewal_from_a_restored_ledger_overrides_no_later_decision`.
