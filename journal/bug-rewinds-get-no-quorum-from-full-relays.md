# Rewinds got no read quorum from full relays (partly fixed)

- **Found by:** a model tester, on real processes: 280 rewinds at once on 26 relays with a low `limits.connections`.
- **Symptom:** rewinds had their whole file, waited 40 s on idle relays, and exited 4.
- **Cause:** a rewind needs 11 of 20 registrars, and has connections to about six. Each repetition of the read discarded its confirmations, so 11 had to have room in the same round.
- **Fix:** after busy answers, a round keeps its confirmations for up to 20 s and asks only the others. It counts as having begun with its first request, as one slow round does.
- **Test:** `read_has_a_quorum_although_only_a_third_of_the_registrars_have_room_at_a_time`.

| Rewinds that exit 4 (real processes, unoptimized build, three CPUs) | Before | After |
|---|---|---|
| 135 connections a relay, alternately | 92 and 88 of 280 | 10 and 49 of 280 |
| 110 connections, those that had ended after 150 s, once, and the second run under other load | 16 of 176 | 43 of 203 |

**What remains.** At 110 the relays' own links take nearly every connection. The waiting rewinds hold the rest, and a freed one goes to a newcomer, so the fix gains nothing.

| Option, not built | Why not |
|---|---|
| Ask the registrars through a connected relay | Their answers are unsigned, so that relay could invent a quorum. Signed answers would be a new protocol |
| Fetch from a full holder through a connected relay | The tunnel dials with priority, so an audience would bypass the holder's limit and double the traffic |
| Dial registrars with priority | An audience would take the 32 connections on which a revocation depends |
| Close every link while only the quorum is missing | It would end the deadlock, but the session then misses revocations and raids. This is the next thing to try |
