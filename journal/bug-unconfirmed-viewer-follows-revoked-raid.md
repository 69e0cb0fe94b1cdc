# A viewer followed the raid of a key that it would not play

- **Found by:** A model tester, on real processes.
- **Symptom:** With one colluder of five relays and the others silent, a viewer reported `unconfirmed`, followed the revoked key's raid at 5 s, and stayed on the thief's channel. It showed that key's title too.
- **Cause:** Only parts waited for enough answers. Raids and profiles needed one.
- **Fix:** Both wait for [the gate](key-gate.md).
- **Test:** `key_gate::a_raid_waits_until_its_key_may_play` and `a_profile_waits_until_its_key_may_play`.
