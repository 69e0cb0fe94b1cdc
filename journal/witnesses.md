# One way for forks to meet

## Problem

0.4.0 had ten routes that moved a header towards its rival, in 3,028 lines
([fork-detection.md](fork-detection.md)). Claims were unacknowledged, so five of the routes guessed at
loss, and each answered silence with more messages. After a 10 s pause of all relays, `Witness`
messages rose from 45 to 2,088 a second for each relay and took three quarters of its handler time.

## The mechanism

An acknowledged queue for each next hop, with one offer in flight. A paused or slow hop receives
nothing more until it answers, so the message rate in a failure is at most the healthy one. The same
engine was built with two routings.

| | Homes as witnesses | Committee (`Try a witness committee in place of the homes`) |
|---|---|---|
| Route | Five lanes, each to one home, through a contact in its group | Four contacts in a committee of up to 188, whose members gossip every entry |
| `forks`, 30 relays: branches meet | 3.5 s | 2.6 s |
| `forks`: relay CPU-s/GB, overhead | 171, 2.32 | 212, 2.35 |
| `split-view`, 300 relays: branches meet | 4.8 s | 5.0 s |
| `split-view`: relay CPU-s/GB, overhead | 53, 1.21 | 113, 1.36 |
| Viewers for whom meeting can fail (calculated) | 0.071% | About 0.033% for checkpoints; as for the homes otherwise |
| Directed tests that fail, of 83 as they then were | 11 | 10, of which three others: a rival in a flood, a rival after a partition |

Simulated, one run each, with the CPU queue's first cost table, on streams of a few KB/s.

The homes stay. A committee holds only checkpoints, so it cannot tell a true chain end from a replay
or from a viewer's stall, and it still needs a route to the homes for ends and old headers. Every member
also verifies every checkpoint of a thousand channels. Its advantage is a partition without any home,
which the guarantee does not cover, and which substitutes mostly cover anyway.

The committee was a quick build on the homes' engine: it had no reconciliation between members. That
would have added cost, not removed it.

Replacing fork detection alone did not end the collapse: `outage.toml` stayed at 27% live with either
routing (simulated). The other loops are in [bounded-work.md](bounded-work.md).

## Decisions inside it

| Question | Choice | Why |
|---|---|---|
| When is a header verified? | On entering the set, on a conflict, and one in 16 on arrival | Verifying only when a witness wants it lets a copy with a false signature be acknowledged in place of the true one. The cost is about 280 checks a second at the target scale, 1.3% of a core (calculated) |
| Who compares with the window? | Nobody. The module holds every header itself | The live code no longer knows about forks, and a duplicate costs one look-up, as before |
| Dead homes | Lane `r` continues at `r + 5` | Whoever notices the silence acts, in one or two hops alike. With a tenth of the roster dead, five fixed homes would miss 0.24% of channels |
| A stream that ends just after a fork | The witness sends its tip to peers that offered later headers | Answering only when asked takes a checkpoint interval for each hop, 15 s in all |
| A lone delivered header | The start of each run is offered at the next tick, unless a successor has covered it by then | Waiting 3 s for a successor failed two directed tests |

Two first versions failed directed tests. Old replays looked like chain ends, because their successors
had left memory, and used up a witness's two tips for each interval: only current headers are tips now.
And a flood of linked old headers was charged for archive reads that none of them needed.

## What was given up

0.4.0 also made branches meet on a side of a partition without any home, by sharing headers with whole
groups, overlay neighbours and viewers. Those were the routes that multiplied work. Now substitutes
receive only what the homes have not acknowledged, and only the first 20 ranks can be substitutes.
Other branches meet when a home returns. Six directed tests changed to that
([test-changes.md](test-changes.md)).

The module and its share of the wire and the viewer have about 1,600 lines, tests included.

## Tips became the next loop

In `pause-busy`, relays sent 263,000 tips, the largest message type for 20 s after the outage (simulated, one run each).

| Change | Tips sent | Recovery |
|---|---|---|
| Only homes send their own ends, and only while the channel stands still | 263,000 (the count before it was not taken) | 18.3 s |
| A holder's position only rises, and a channel accepts eight tips an interval | 79,000 | 9.7 s |
| A witness that answers pings is busy, not silent, so no substitute is asked | 1,700 | 8.0 s |

Other changes landed between the first two rows.
