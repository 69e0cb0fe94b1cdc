# A record of an added authority failed `init --replace`

- **Found by:** A model tester, part `operator`.
- **Symptom:** With the earlier network file, it said that no relay is reachable.
- **Cause:** A page with a record of an unknown authority counted as invalid.
- **Fix:** Such records are skipped. A page of only those does not extend its relay's timeout.
- **Cost:** None.
- **Test:** `membership::a_membership_query_skips_the_records_of_an_added_authority`.
