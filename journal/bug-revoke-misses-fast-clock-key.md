# A revocation missed a key from a fast clock

- **Found by:** A model tester, part `known`.
- **Symptom:** A key from a clock 30 s ahead published after `gust key revoke` had exited 0.
- **Cause:** A serial is the issuer's clock, and the floor was the network's time.
- **Fix:** The default floor is 60 s ahead, the clock tolerance. `gust key delegate` takes the network's time and floor
  if it reaches relays, which covers larger errors too. That alone is not enough, since delegation must work offline.
- **Cost:** A key that another machine delegates offline within a minute of a revocation is revoked too, and its
  publisher says so. Two machines that do not communicate cannot order those events, so one of the two errors is
  unavoidable.
- **Test:** `membership::a_revocation_covers_a_fast_clock_and_a_later_key_from_another_machine_works`.
