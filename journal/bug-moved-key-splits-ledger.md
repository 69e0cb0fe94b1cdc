# Moving the authority key started a second ledger

- **Found by:** A model tester, part `packaging`.
- **Symptom:** Denials that were signed with the moved key were lifted by a change of authority, without a warning.
- **Cause:** The ledger is found beside the key, a missing one counted as empty, and `init --replace` ignored
  `GUST_LEDGER`.
- **Fix:** `init --replace` takes `--ledger`, and fails if the relays hold denials that this ledger lacks. A command
  that starts a new ledger says so.
- **Cost:** None beyond that comparison.
- **Test:** `membership::a_change_of_authority_drops_no_record_that_the_ledger_lacks_unless_told_to`.
