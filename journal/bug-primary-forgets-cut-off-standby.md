# A primary forgot a standby that was cut off, and forked with it

- **Found by:** a model tester, on real processes.
- **Symptom:** after 625 s of a partition of three relays from two, one relay changed sides. The standby took over with a quorum, and the primary streamed on.
- **Cause:** ten minutes without a notice ended the pairing as long as the primary had any quorum.
- **Fix:** the pairing ends only while over two thirds of the registrars renew the lease.
- **Test:** `a_primary_does_not_forget_a_standby_while_a_third_of_its_registrars_are_silent`.
- **Cost:** with a third of them absent, a primary keeps needing a quorum after its standby has stopped.

**Still open:** a standby that is cut off with fewer relays is forgotten, since a stopped one must be while a fifth are absent. It forks if it later gets a quorum before its notice reaches the primary
(`known_issue_primary_forgets_a_standby_that_is_cut_off_with_few_relays`). A standby that waited for a new acknowledgement could not take over from a primary that has died meanwhile.
