# A revocation below the present floor reported success

- **Found by:** A model tester, part `trust-fixes`.
- **Symptom:** After a key from a clock an hour ahead had been revoked, the default revocation missed the next, unused
  key.
- **Cause:** That key took its serial from the floor, and the revocation looked only at the clock and at keys that had
  signed.
- **Fix:** A default revocation exceeds by 1,000 this machine's previous floor, and any higher one that the relays
  report.
- **Cost:** Two concurrent revocations can cause a third.
- **Test:** `membership::keys_and_floors_of_several_machines_keep_their_order_under_a_floor_in_the_future`.
