# A renewal from a restored ledger expelled readmitted members

- **Found by:** A model tester, part `operator`.
- **Symptom:** `reissue` and `submit` exited 0, and denied a relay and a channel that had been readmitted after the backup.
- **Cause:** `reissue` gave old decisions the current time as their serial.
- **Fix:** Denials and certificates keep the ledger's serials, so `submit` exits 1 and a corrected domain stays.
- **Cost:** A relay ignores such a certificate with its old domain, and needs a `certify` with the corrected one.
  A model tester let such a relay expire with no sign of the cause, so it now reports `certificate_superseded`. Accepting the
  file would bring the wrong domain back, and `reissue` works offline and cannot know.
- **Test:** `membership::a_renewal_from_a_restored_ledger_overrides_no_later_decision`.
