# Cut-off encoders

## Problem

A publisher signs through an outage, and a standby takes over once the head is still and the primary's connections are gone. When the outage ended, both had released the same
sequences, and the channel was marked as compromised. Automatic takeover, signing through an outage and no fork exclude each other only if everything that is signed is released.

## Decisions

| Question | Options | Choice |
|---|---|---|
| When is an encoder cut off? | Most homes are lost, or silent for 30 s; or no link responds | No link. The check asks the relays in reach, so with one link left it passes at once and the first rule decides nothing more. And 30 s is longer than a standby's 5 s |
| Data in a socket | Abort it; or leave it | Leave it. A link gets nothing after 1.2 s of silence, and a takeover starts at least 2 s after the last part arrived. Silent links can so stay open |
| Short outages | Always check; or not below 1.5 s | Not below. A failover from five closed homes then costs nothing |
| How many answers? | Three, or 1 s; or two, or four round trips | Two. The first delayed a publisher with one relay in reach past its 2.5 s bound, and three answers within four round trips delayed a backlog's save by 200 ms (scripted relays) |
| A standby that is about to start | Ignore it; claim the channel too; or count the claims | Count them, and wait one turn. A claim would hide the primary's link from the standby |
| How does a restart know what was withheld? | A field in the state; or no journal entry | No entry. It needs no new write, and `gust key vouch` then omits what no relay has |
| A rival that began before the last released part | Yield; or go on | Go on. The channel has forked already, and withholding would hide that |
| A standby that cannot reach the record's homes | 5 s as before; 60 s as for a connected encoder; or 20 s | 20 s. A primary should not lose its show to a worse-connected standby in a short outage, and a takeover should stay within half a minute |
| Where does a start read records? | A read quorum; or with the lookups and on the home links | The latter. It adds no dial and no round trip, and a minority has no quorum to wait for |

## Results

Simulated: 120 outages of 1 to 8 s with a waiting standby, in steps of 60 ms, forked none (`no_length_of_an_outage_forks_the_channel`). On real processes, a primary behind a rule that reset
its connections yielded, and its recording verified.

## Failures

The model test found a restart that took its own broadcast for a successor: an unreadable file had no journal entry, so it looked withheld. A successor must now begin inside
one of the encoder's own broadcasts.

A restart that saw homes differ on where its own last run had stopped took that for a running encoder, and waited for ever for homes that had departed.

Answers with an unknown head counted at first, since the record should show a takeover. It is signed a second after the first part, and a primary that reached substitutes
before its homes in that second forked 2 of 24 channels (real processes). Such an answer is now repeated for up to 1.5 s.
