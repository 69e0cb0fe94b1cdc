# A retired channel played on one colluder's answer

- **Found by:** A model tester, on real processes.
- **Symptom:** A new viewer played a thief with the identity key after 1.5 s, and `gust fetch` exited 0 after 1 s.
- **Cause:** The identity key's freshness proof ended the wait for records, and a fetch took that key's segments as irrevocable. A retirement revokes it.
- **Fix:** [the gate](key-gate.md) waits 2.5 s for every key, unless only one relay is missing. A fetch waits as long or for three synchronized holders, and starts again if it learns of a retirement.
- **Cost:** After 2.5 s the thief still plays until an honest relay answers: one relay must suffice for the identity key.
- **Test:** `key_gate::a_retired_channel_does_not_play_while_two_relays_are_within_their_timeout` and `a_fetch_of_a_retired_channel_waits_for_relays_that_need_two_seconds`.
