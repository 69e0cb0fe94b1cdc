# A revocation among blocking relays claimed to cover the head

- **Found by:** A model, by reading. Another showed it on real processes.
- **Symptom:** A key with a serial 2 h ahead had signed the channel's head. With three relays that block the channel and the two carriers
  down, `gust key revoke` exited 0 with a floor below that key.
- **Cause:** The check took "not admitted" to mean that there is no head. It can also mean that the relays that answered block the channel.
- **Fix:** It means that only if the records show a denial or lack a required grant. Otherwise the command still raises the floor as far as
  the time and the records demand, and exits 1: the revocation is in force, but may have missed newer keys.
- **Cost:** If every relay blocks a channel, its default revocation exits 1 although it is stored. `--session-key` exits 0.
- **Test:** `membership::a_revocation_among_blocking_relays_does_not_claim_to_cover_the_head`.
