# One relay could make saved segments not found

- **Found by:** a model tester (lookup), by reading.
- **Symptom:** if it was the only reachable contact and named only itself, every known home had answered.
- **Cause:** the quorum was computed over the order that it supplied.
- **Fix:** an order of under three domains is no evidence while three contacts outside it are silent.
- **Cost:** None.
- **Test:** `one_relay_that_conceals_the_silent_others_shows_no_absence`.
