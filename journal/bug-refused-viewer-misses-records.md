# A refused viewer missed revocations and proofs

- **Found by:** A model tester, on real processes.
- **Symptom:** A viewer that the honest relays refused played a revoked key after they had restarted or ten other channels had revoked, and always missed a conflict proof. A refusal also named unlisted channels.
- **Cause:** A refusal carried the ten floors that the process had accepted last.
- **Fix:** A refusal carries [the client's own channel's records](records-in-refusals.md), from the record set.
- **Test:** `refusals::` in `gust-relay`, and `key_gate::busy_relays_delay_an_exported_key_for_a_limited_time_and_still_revoke_it`.
