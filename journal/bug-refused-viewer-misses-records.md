# A refused viewer missed revocations and proofs

- **Found by:** A model tester, on real processes.
- **Symptom:** A viewer that the honest relays refused played a revoked key after they had restarted or ten other channels had revoked, and always missed a conflict proof. A refusal also named unlisted channels.
- **Cause:** A refusal carried the ten floors that the process had accepted last. Busy relays timed out like silent ones.
- **Fix:** A refusal carries [the client's own channel's records](records-in-refusals.md), from the record set. No timeout ends the wait while more relays are busy than have answered.
- **Test:** `refusals::` in `gust-relay`, and `key_gate::busy_relays_do_not_time_out_while_they_outnumber_the_answers`.
