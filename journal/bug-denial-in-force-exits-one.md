# A denial that left under three domains exited 1

- **Found by:** A model, in a review of the fix for denied relays.
- **Symptom:** The second denial in a network of three domains failed, although every member held it.
- **Cause:** Denied relays no longer count, and the submitter always required three domains.
- **Fix:** A denial also succeeds once each domain of the remaining members holds it. The members are the union of the
  storage orders of synchronized relays, which include those that are down. The bootstrap relays must still confirm.
- **Failed attempt:** The first version accepted any small roster. A model tester, part `trust-fixes`, lost a denial that
  the only restarted domain had confirmed during a change of authority. Denied relays must now account for the missing domains.
- **Cost:** None. Revocations and grants still need three domains.
- **Test:** `membership::a_denial_succeeds_once_each_remaining_domain_holds_it` and
  `a_denial_fails_if_a_domain_is_missing_that_no_denial_removed`.
