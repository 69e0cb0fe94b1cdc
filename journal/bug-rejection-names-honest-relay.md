# `rejected` named honest relays

- **Found by:** a model audit.
- **Symptom:** Forks, expiries and revocations each caused a few events that named an honest relay.
- **Cause:** Every rejection named its sender.
- **Fix:** Those three reasons name no relay.
- **Test:** `relay_that_has_yet_to_learn_of_a_revocation_is_not_named`.
- **Second symptom:** A recorded run named an honest relay with `replayed` three times, 0.2 s after a partition healed.
- **Second fix:** Only a reason that also bans the relay names it, since a late message looks like a replayed one.
  Cost: a relay that does replay is not named. Test: `relay_that_forwards_an_old_header_after_a_partition_is_not_named`.
