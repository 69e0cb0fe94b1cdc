# Replacing the authority lifted denials that the ledger lacked

- **Found by:** A model tester, part `operator`.
- **Symptom:** Denials and grants of 0.4.0, which has no ledger, ended silently with the old key. A ledger from an older
  backup has the same effect.
- **Cause:** Nothing compared the ledger with the relays.
- **Fix:** `init --replace` lists the relays' denials, grants and certificates with the new message `GetMembership`.
  Importing all of them would keep what the thief of the key signed, so [any difference](bug-replace-imports-thief-denials.md)
  fails the command until `--unlisted` decides.
- **Cost:** Offline, or with relays of 0.5.0, the command needs `--unlisted drop`.
- **Test:** `membership::a_change_of_authority_drops_no_record_that_the_ledger_lacks_unless_told_to`.
