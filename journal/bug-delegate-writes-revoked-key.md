# `gust key delegate` wrote a revoked key

- **Found by:** A model tester, part `trust-fixes`.
- **Symptom:** With two of three relays down after a revocation, a key from a second machine was revoked at issue.
- **Cause:** The floor was asked for only after a clock check, which needs several relays.
- **Fix:** The two queries are independent, and the command says if no relay reported the floor.
- **Cost:** With a network file and no reachable relay, the command takes 2 s.
- **Test:** `membership::keys_and_floors_of_several_machines_keep_their_order_under_a_floor_in_the_future`.
