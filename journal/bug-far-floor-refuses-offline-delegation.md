# A floor far ahead made offline delegations fail

- **Found by:** A model tester of earlier fixes, by reading. Another model showed it on real processes.
- **Symptom:** Another machine had revoked with a floor 2 h ahead. After one online delegation above it, every offline `gust key delegate`
  exited 1. Its advice to delete `serial.toml` would have yielded a revoked key.
- **Cause:** Only a machine's own revocations were recorded as confirmed floors, and that file did not raise a new serial.
- **Fix:** A delegation records the floor that the relays report, and no offline serial is below it. The advice excludes a revocation
  that succeeded on the fast clock, which 0.5.0 did not record.
- **Test:** `membership::an_offline_delegation_follows_a_far_floor_of_another_machine`.
