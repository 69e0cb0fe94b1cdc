# Relays that had lost their state ruled out a revocation

- **Found by:** A model tester, on real processes.
- **Symptom:** With two emptied relays up and the intact one down, `gust verify --network` exited 0 for a revoked key, and `gust watch` played it.
- **Cause:** Only roster pages and registrars' answers checked `state_lost`, and `verify` needed no quorum.
- **Fix:** Such a relay marks its channel, membership and segment listings and its list of leased relays as unsynchronized. It tells viewers with the new message `LostState`, and they do not count it. `verify --network` exits 4 without a read quorum.
- **Cost:** Exported keys do not start while only such relays answer. An older viewer skips the message, and still counts them.
- **Test:** `relays_that_lost_their_state_vouch_for_nothing_until_an_intact_one_returns`.
