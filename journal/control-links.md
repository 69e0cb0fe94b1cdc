# Control links, the join, and refusals

**Problem.** A viewer kept its relays in five lists, each with its own rules: bootstrap relays, introducers, a reserve, substitutes and earlier sources. With
[a list of all relays](paged-seed-lists.md) a join still took 10 dials. In a CPU overload a viewer dialled 13 times in 8 s, and one that every relay refused never heard of a revocation.

Figures are simulated unless marked. "Sparse" is the scenario of that entry, seed 11. Dials are the mean at the first play, and over the first 8 s.

## One list

Each candidate has a trust: in the viewer's sample, independent, or named by one relay. It is dialled while fewer than five links of at least its trust work. Only the pace varies.
The code did not shrink much: the rules for the pace are as long as the lists were.

| Sparse, changes added in order | Dials | Join p50 / p99, ms |
|---|---|---|
| A DNS seed of 18 relays | 8.9; 15.5 | 643 / 1,737 |
| The exported list | 8.3; 10.0 | 639 / 1,696 |
| One list, in which an earlier source stays connected and is not redialled | 8.3; 9.3 | 643 / 1,753 |
| **A second push if the first shows no header; a distant handshake and slow start get their time** | 8.1; 9.2 | 639 / 1,622 |

| Variant of the last row, not kept | Dials | Join p99, ms |
|---|---|---|
| Two carriers at first, not three | 7.5; 8.8 | 1,876 |
| The same without the second push | 7.5; 8.8 | 2,097 |
| The same with two pushes always | 7.5; 8.8 | 1,720, and 3% more bytes |
| One carrier from each referrer | 7.9; 9.1 | 1,696 |
| No dial of a nearer referrer's carrier | 8.0; 9.2 | 1,802 |

These are one seed each, so differences under 100 ms mean little. An undisturbed join takes at most 8 dials. Colluders add to that: the p99 over 8 s is 14.

The first 30 s of `gusthaven-600`, seed 21, without shards, pass with these changes: 99.999% live, 8.0 and 8.8 dials, and a join p99 of 1,851 ms. Of 158,977 viewers, 10 had only colluders at their first play, and none after 8 s.

On real processes (`gust cluster up --relays 40 --web`, no colluders, `connect` calls of ten cold `gust watch` in 10 s), a join took 6 to 8 dials, and 8 to 12 through a link without a seed.

## Where a join's time goes

Milliseconds from the start, p50 / p90 / p99, for the viewers of Sparse that are no raiders. Round trips are 25 to 270 ms.

| Event | Round trips | Before | After |
|---|---|---|---|
| First connection | 2, to the nearest of five | 90 / 280 / 400 | 90 / 280 / 400 |
| Its referral | 1 | 142 / 424 / 608 | 142 / 428 / 609 |
| A carrier's header | 3, to that carrier | 344 / 792 / 1,211 | 348 / 854 / 1,271 |
| The keyframe | 1 or 2, for slow start | 450 / 1,055 / 1,563 | 451 / 1,083 / 1,581 |
| Meanwhile, the last of five relays' records | 3, to the farthest | 638 / 730 / 823 | 636 / 730 / 821 |
| **First play** | | 639 / 1,198 / 1,634 | 639 / 1,156 / 1,616 |

A join is all waiting, and it is no faster than before. The median is the check for revocations. The tail is viewers with neither a near introducer nor a near honest home.
Drawing these distances at random gives the limits (calculated): 630 / 980 / 1,400 ms for an oracle that follows the best referral, and 630 / 720 / 840 ms for one that dials the best home at once.

So a p99 of 1 s needs a viewer that knows the homes before its first dial. Today 13% of these viewers and 29% of the raiders get their first part from an introducer. Three ways were considered, and none built:

- **Homes in the link.** A raid would send 15,000 handshakes a second to five relays, and small channels are the ones that are raided.
- **Homes from the seed list.** That needs the whole roster, with domains, and has the same problem.
- **The introducer fetches the channel.** That is a feed for every join.

## Refusals

`resilience/viewers-over-cpu` has three times the viewers that its relays' CPU can serve. "Established" is the live share of viewers after they were first live, with a goal of 99.9%.

| Build | Seeds | Established, % | Live, % | Dials in 8 s |
|---|---|---|---|---|
| A handshake waits for 3 s | 1-6 | 99.88-99.99 | 53-57 | 13.3 |
| It waits for 0.5 s, and viewers pace their dials | 1-2 | **90** | 57-60 | 9.8 |
| **Also: at 90% load, one connection a second for every 128 viewers** | 3-6 | 98.9, 99.95, 99.57, 99.99 | 58-60 | 8.2 |

The old build protected its viewers by accident. Refusals took the whole share for joins, so no handshake completed. Once dials were paced, waiting viewers got connections, and their
requests took the CPU time that playing viewers needed. We guessed wrong five times before a relay's trace showed that, and none of these gained over two points: fewer pings, slower searches,
no borrowed headroom for a failover, a longer time as a newcomer, and referring the newest viewers away. Admitting to 72% of the CPU gave 95 to 97%. A ration of one connection for 32 viewers gave 98.3 to 99.99%.
Two of four seeds are still worse than before, and recovery takes 2.2 to 2.7 s in place of 0.6 s.

**A refusal carries the ten newest revocations.** They are signed, so it needs no handshake. In that scenario the slowest revocation was 10.3 s on three of six seeds, and is now 2.7 s at most on four.
A browser cannot read a refusal, conflict proofs do not fit, and eleven revocations in a few seconds push the first one out.

**With five DNS seeds, `cold-start` still fails.** They can introduce about 360 viewers a second, and 2,500 arrive in 2 s. The median join fell from 10.2 to 6.9 s, and recovery stays at 20 s. Waiting for 3 s
would give 4.1 s, since waiting is free. But it keeps a viewer from the relays of its page that have room.

## Partitions and pauses

With most links silent, a viewer probes eight candidates a second. With the exported list, no viewer of `partition-of-a-region` was without an honest relay for 10 s on seeds 2, 5, 11 and 12. Some joins there take up to 6 s.

A pause of every relay looks the same, and probes then multiplied the dials: 1.88 times the bound on work in `resilience/pause`, seed 5. Five seeds had hidden that (0.96), and the bound fell with the cost of a join.
A paused host still accepts TCP, so only a probe that reaches a host is now charged to the retry budget. That gave 1.14, from viewers that join during the pause. With their probes charged too,
dials keep the bound there and `pause-busy` passes. `pause` still has 1.10 times the messages, and `restart` 1.11 times the dials (before: 0.98), with recovery in 4.6 s (3.3 s).

Pinging all links whenever one was late multiplied pings by eight in an overload. One link is pinged every 5 s, and the others only when that one is late.
