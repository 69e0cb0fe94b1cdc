# Serials lost their order for a minute after a revocation

- **Found by:** A model tester, part `trust-fixes`.
- **Symptom:** `gust key revoke --session-key` left valid an older key of another machine.
- **Cause:** With the floor 60 s ahead, each machine counted up from it by one.
- **Fix:** Under such a floor, serials rise with the clock at a hundredth of its rate, in `gust key delegate` and in the
  publisher. The revoking machine keeps the floor in `floor.toml` for offline delegations.
- **Cost:** In that minute, keys of different machines are ordered to 0.1 s.
- **Test:** `membership::keys_and_floors_of_several_machines_keep_their_order_under_a_floor_in_the_future`.
