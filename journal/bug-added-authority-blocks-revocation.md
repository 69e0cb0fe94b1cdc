# A relay of an added authority failed every revocation

- **Found by:** A model tester, part `packaging`.
- **Symptom:** With the earlier network file, `gust key revoke` said that no relay is reachable, and skipped its vouch.
- **Cause:** The submitter rejected each relay whose roster named a relay of an authority that the client did not list.
  A publisher did the same for a denial of that authority.
- **Fix:** Both skip such entries.
- **Cost:** None.
- **Test:** `submit::a_roster_entry_of_an_added_authority_does_not_fail_a_submission`.
