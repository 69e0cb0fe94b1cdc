# The lab's liars and its fetch were weaker than the real ones

- **Found by:** a model tester (known bugs), whose own liars showed two faults that the lab's could not, and by reading.
- **Cause:** `ack_and_drop` still listed what it withheld, and `drop_control` still obeyed revocations. The lab's fetch did not
  ask for the confirmation that `gust fetch` requires, and P4 accepted a thief's undisputed segment if the saved one's key was revoked.
- **Fix:** The behaviours `hide_segments` and `ignore_control`. The lab fetches as the command does, and that excuse is deleted.
- **Result:** With both behaviours added to every attack of seeds 0 to 899 (`--bootstrap link`), no fetch was wrong or failed.
  Four seeds had isolated viewers, three a rewind that started after 10 s, and one a save after 10.3 s. Seed 519 reported a
  revoked key's play, because the publisher [did not report a vouch](bug-unreported-vouches.md).
- **Test:** `simulator::random_fault_scenarios_have_no_violation_if_liars_deny_what_they_hold`, and
  `storage::undisputed_rival_is_a_violation_whichever_keys_are_revoked`.
