# `rejected` named honest relays

- **Found by:** a model audit.
- **Symptom:** Forks, expiries and revocations each caused a few events that named an honest relay.
- **Cause:** Every rejection named its sender.
- **Fix:** Those three reasons name no relay.
- **Test:** `relay_that_has_yet_to_learn_of_a_revocation_is_not_named`.
