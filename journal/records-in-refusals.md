# Records in refusals

**Problem.** A viewer that only colluders admit must still learn its channel's revocation and proof. The ten newest floors in a `503` had no proofs, were empty after a
restart, could be displaced by anyone, and named unlisted channels. A browser cannot read a `503` at all. Only the last two options were built.

| Option | Judgement |
|---|---|
| Redial with a claim to priority | Every refused viewer would compete with `gust key revoke` and publishers for 32 connections |
| Admit every client for records only | A handshake for each refusal, which [took established viewers' CPU time](control-links.md#refusals). Fetches would no longer see `Busy` |
| Name the channel in every `ClientHello` | Every path would see what is watched |
| **Name it only after a refusal** | No cryptography. The first refused dials, at most five in a join, are repeated once |
| **For browsers, a rationed handshake** | Six a second for each relay, of at most 3 s. It needs no change in the player |

The entry holds half of the channel ID. That is a range lookup in the record set, and does not let an observer watch an unlisted channel, unless the answer has records.
Workers hand such a socket to the node's thread, so that no second copy of the records exists.

An empty refusal is not authenticated, so it counts as no answer.

**Costs.** An older viewer gets no records in a refusal. A refusal that precedes the client's first bytes, when the 32 further connections are taken, has none either, and the next dial asks again.
Beyond six browsers a second, a relay refuses as before. The simulator models the records in a refusal, but neither the repeated dials nor the browsers' ration.
