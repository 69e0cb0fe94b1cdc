# Rewinds that played nothing for 10 s

**Problem.** The only property that the whole of `gusthaven-600` violated was P4, by rewinds. `overload.toml` had the same symptom. We expected one cause, and the
traces showed two. All figures are simulated, one run each.

## The viewer filled its own link

`gusthaven-600`, weight 4, seed 202: a viewer on 20 Mbit/s, 200 ms from the homes, rewound to a segment of 1.2 MB. Slow start delayed the first part of each holder by 0.6 s,
so every untried holder looked six times faster. Each round tripled the requests, and the last asked 13 holders of shards at once, each of which rebuilt a block of 20 s.
The segment arrived after 2.3 s. The other 19 copies followed for 10 s, because `CancelGet` withdraws only a request that has not started.

Copies of the range received, with busy homes, 15 holders of shards and 5 Mbit/s (`fetch::latency`):

| | 1 segment | 4 | 6 | 16 |
|---|---|---|---|---|
| Before | 9.6 | 3.05 | 2.37 | 1.66 |
| Rebuilds have rounds of their own, starting with two | 2.0 | 2.80 | 3.17 | 1.66 |
| Connections with only cancelled transfers are closed, above 16 parts | 9.6 | 3.05 | 2.37 | 1.41 |
| **Both** | 2.0 | 1.50 | 1.33 | 1.41 |

The single segment takes 2.8 s in place of 6.7. A relay could instead remove a cancelled segment from its send queue. That needs a tag on encoded frames, and leaves what the kernel holds.

## The relay's queue starved

In `overload.toml` live parts fill the uplinks for 15 s. A segment that had entered the lowest send queue stayed there throughout, and as its reader's oldest transfer it
also kept every later one from using the 3% that may overtake live viewers. The viewer soon had such a transfer at all five holders.

| Option | Verdict |
|---|---|
| A floor for the lowest queue | Not built. Shards and floods would share it, and it would go to cancelled segments too |
| Move a waiting segment to a higher queue | Not built. Both drivers would need to know where a segment ends |
| Send it again at a higher priority | Not built. The reader takes a repeated part for a fault |
| **From 94% of the uplink, start a segment only when it can overtake** | Chosen. Readers take turns, and a request waits where it can be cancelled |

| Violations of P4 | Seed 101 | Seed 102 |
|---|---|---|
| Before | 8 | |
| The viewer's two changes | 7 | 1 |
| And the relay's | 0 | 0 |

The live share did not change: 91.1 and 93.7% against 91.1 and 93.9%. The relay knows only its configured bandwidth, so one that has less still starves its readers.
Small networks did not reproduce the fault on seven seeds. In two of them an overload delayed saves beyond 10 s instead, before and after, which was not traced.

## Rebuilds feed on themselves

In [the whole target](where-the-time-goes.md) rewinds of popular channels stalled for up to 13.5 s, and one received a segment from seven relays. `known-issues/crowded-rewinds` has 40 relays and 480 viewers, and 60% of its new sessions rewind.
A busy home looks slow, so the viewer asks two holders of shards, and then four. Each fetches a block of 20 s from eight others. That makes more homes busy.

| Seeds 1 to 3 | Violations of P4 | Overhead |
|---|---|---|
| As it is | 9, 9, 5 | 1.72, 1.76, 1.68 |
| `wide_storage = false` | 0, 0, 0 | 1.17, 1.19, 1.20 |
| No rebuild while a holder that has served this rewind has a plain copy | 0, 0, 2 | 1.32, 1.33, 1.44 |
| The same until a request is 3 s old, and except at holders that have served it | 0, 3, 5 | 1.38, 1.72, 1.62 |

Neither rule was kept. With the first, a colluder that serves slowly could hold a rewind back for ever once the honest plain copies are gone. The second restores the feedback whenever homes are 3 s late.

The remedy is in [a later entry](rewinds-share-the-uplink.md).
