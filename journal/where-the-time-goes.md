# Where the time goes

The current tables come first. [Those of 0.6.0](#the-whole-target) and [earlier runs](#earlier-runs) follow, among them 6,000 real relays.

## Default parts

**Questions.** No table has the default of 50 ms parts. Where does the time go then, at a tenth of the target and at the largest share that fits in 64 GB? What did the fixes to saves and keys
cost the whole target, and what does each later change gain there? Each of these runs needs 32 idle cores, and the larger ones all of the memory, so one separate machine of that size answers them.

All figures are simulated, with `--viewer-weight 4 --diagnose`, one run each. **They flatter the CPU:** real relays took [2.4 times the model's time](real-machines.md#100-machines-with-ordinary-packets).
The smaller scenarios are `gusthaven.toml` with every count scaled and without its line `part_ms`.

### Before the changes

At c4f6bfad, tagged `speed-baseline`. All three keep every property. Half of the target took 44 GiB and 15 minutes, so about two thirds would fit. The whole target at 200 ms parts took 62 GiB and 25 minutes.

Each cell has the ms until half, 90%, 99% and the last. The limits, for half and 99%, are [counted as before](#how-long-each-phase-took), with 150 ms less to fill a part and 25 ms less on the streamer's link at 50 ms.

| Phase | Limit at 50 ms | A tenth, 50 ms, seed 20101 | Half, 50 ms, seed 20303 | Whole, 200 ms, seed 20202 |
|---|---|---|---|---|
| Part, capture to verified | 123, 193 | 199, 319, 502, 3,670 | 217, 356, 582, 4,358 | 414, 561, 803, 4,424 |
| The slowest part of a session | 123, 193 | 446, 815, 1,524, 3,670 | 492, 1,016, 1,778, 4,358 | 684, 1,147, 1,942, 4,424 |
| Join | 630, 810 | 561, 815, 1,212, 2,523 | 610, 827, 1,278, 4,489 | 618, 999, 1,499, 3,965 |
| Start of a rewind | 395, 1,160 | 754, 1,737, 2,359, 3,211 | 737, 1,671, 2,408, 4,325 | 782, 1,696, 2,523, 3,523 |
| Save | 118, 228 | 399, 492, 786, 3,310 | 399, 492, 791, 3,850 | 430, 528, 782, 3,604 |
| Spread of a revocation | 45, 100 | 200, 261, 313, 643 | 136, 201, 311, 643 | 151, 216, 313, 1,065 |
| p99 of the most distant site | | 565 | 684 | 893 |
| p99 of raiders | | 561 | 651 | 999 |
| p99 of the raided channel's earlier viewers | | 528 | 324 | 1,704 |

The last cohort has 500 to 1,600 viewer-seconds, which is two to eight simulated viewers. One failover among them sets its p99, so it varies from 324 to 1,901 ms with the seed.

| Half, 50 ms: mean ms | Latency | Filling | Propagation | Its own bytes | Queues, slow start | CPU | A request | A colluder | An earlier part |
|---|---|---|---|---|---|---|---|---|---|
| Up to the 90th percentile | 211 | 50 | 128 | 11 | 15 | 2 | 5 | 0 | 0 |
| The slowest 1% | 809 | 52 | 213 | 13 | 292 | 14 | 147 | 54 | 24 |
| The slowest 0.01% | 2,333 | 68 | 205 | 14 | 784 | 25 | 980 | 81 | 176 |

| Half, 50 ms: percent of honest relays' time | Computing | Sending | Receiving | Handshakes | Disk | Idle | Uplink | Disk busy |
|---|---|---|---|---|---|---|---|---|
| 18 to 20 s: steady | 8.7 | 21.6 | 5.8 | 0.5 | 1.9 | 62 | 67 | 58 |
| 26 to 28 s: raid, withholding, power loss | 7.5 | 23.9 | 6.9 | 1.9 | 1.9 | 58 | 83 | 58 |
| 56 to 58 s: shard audits | 5.4 | 23.0 | 6.8 | 7.0 | 1.8 | 56 | 78 | 57 |

- **Short parts make writes the largest use of CPU,** 22 to 24% against 12 to 15%. At 2.4 times the model, these relays would be 90 to 100% busy (extrapolated), and would [lengthen their parts](long-parts-under-load.md).
- **The last ones are still the failures:** 317 of 371 outages over 3 s begin between 22 and 26 s. Of the parts later than 1 s at 22 s, 29% waited longest in the publisher, whose home withheld them.
- **Colluders that delay set the 99th percentile.** 3.6% of the parts pass a colluder, and take 454 ms on average against 230.

### After the changes

At c9b5ab09, which lacks only [the fix for slow links](bug-trials-flood-a-slow-link.md). That fix gives back part of the gain in `raid.toml`, and was not run at this size.
The changes are [the faster failover](silent-sources.md), [load by bandwidth](load-by-bandwidth.md), [the readers' share](rewinds-share-the-uplink.md), [recovery](recovery-under-load.md) and [fewer idle messages](idle-messages.md).
**The model changed too:** its saturated uplinks had sent only 92%. At 60 relays, that correction alone lowered the p99 by 33 ms, which is all of the gain below for all viewers.

The whole target at 200 ms parts and seed 20202 keeps every property. Half, 90%, 99% and the last, in ms:

| Phase | Limit | Before | After |
|---|---|---|---|
| Part, capture to verified | 298, 368 | 414, 561, 803, 4,424 | 414, 553, 770, 3,998 |
| The slowest part of a session | 298, 368 | 684, 1,147, 1,942, 4,424 | 680, 1,057, 1,761, 3,998 |
| Join | 630, 810 | 618, 999, 1,499, 3,965 | 618, 999, 1,466, 3,539 |
| Start of a rewind | 395, 1,160 | 782, 1,696, 2,523, 3,523 | 786, 1,581, 2,425, 3,572 |
| Save | 143, 253 | 430, 528, 782, 3,604 | **465, 614, 868,** 3,506 |
| Spread of a revocation | 45, 100 | 151, 216, 313, 1,065 | 152, 218, 313, 815 |
| p99 of the most distant site; raiders; the raided channel's earlier viewers | | 893; 999; 1,704 | 844; 950; 1,270 |
| Outages over 3 s; rewinds that stall over 5 s | | 1,049; 5 | 537; 0 |
| Parts that never play after a viewer's first | | 3,135 | 75 |
| Overhead | | 1.119 | **1.132** |
| Messages that relays receive from 44 to 50 s, millions a second | | 10.7 | **11.0** |

| After: mean ms | Latency | Filling | Propagation | Its own bytes | Queues, slow start | CPU | A request | A colluder | An earlier part |
|---|---|---|---|---|---|---|---|---|---|
| Up to the 90th percentile | 406 | 200 | 134 | 36 | 34 | 2 | 0 | 0 | 0 |
| The slowest 1% | 946 | 200 | 268 | 37 | 272 | 8 | 92 | 53 | 18 |
| The slowest 0.01% | 2,469 | 200 | 207 | 36 | 756 | 15 | 976 | 77 | 202 |

| After: percent of honest relays' time | Computing | Sending | Receiving | Handshakes | Disk | Idle | Uplink | Disk busy |
|---|---|---|---|---|---|---|---|---|
| 18 to 20 s: steady | 7.8 | 12.9 | 5.2 | 0.5 | 1.7 | 72 | 63 | 53 |
| 26 to 28 s: raid, withholding, power loss | 6.7 | 15.8 | 6.3 | 1.9 | 1.6 | 68 | 87 | 41 |
| 56 to 58 s: shard audits | 5.8 | 14.9 | 6.2 | 7.5 | 1.3 | 64 | 76 | 34 |

A tenth at 50 ms parts keeps every property on seeds 20101 to 20103. The p99 is 489, 541 and 496 ms, and the worst cohort's **553, 831 and 549** ms against a goal of 500. Seed 20101 had 502 and 565 ms before.

Two runs had earlier states of these changes, with the shared backlog that was [later undone](load-by-bandwidth.md#the-shared-backlog-was-undone), so they flatter full uplinks.

- **Seed 707,** which 0.6.0 failed by two rewinds, keeps every property. Its p99 is 811 ms against 889, its worst cohort's 901 against 1,012, and its joins' 1,581 against 1,622.
- **`event-3m`,** seed 501: all are live up to 2.26 million viewers, against 2.04, and 99.99% at 2.30 million. Established viewers are live for 98.6% of the whole run, against 97.5%.

**Real processes show no clear gain.** `raid.toml` with seed 7701 ran alternately on 32 cores, whose host delayed them unevenly. All six runs keep every property.

| | c4f6bfad | c9b5ab09 |
|---|---|---|
| Seconds for which the host delayed the CPUs | 514, 484, 60 | 283, 24, 175 |
| Part p50, ms | 264, 266, 191 | 186, 172, 162 |
| Worst cohort p99, ms | 1,106, 995, 586 | 602, **1,196**, 479 |
| Relay CPU-s/GB | 17.4, 16.6, 16.7 | 16.3, 16.2, 17.2 |
| `compare`, all of a viewer's connections over 16 s, CPU-s/GB | 1.04, 0.88, 0.82 | 1.02, 0.94, 0.92 |

The worst run had the quietest host, and was not traced.

### What stands in the way now

- **740 ms.** Even the nearest site has 737 ms. In the slowest 1%, filling and propagation are 468 ms, against a limit of 368 for the whole: a part takes three to five hops, and a raid's parts can enter at a home on another continent.
  Queues add 272 ms, and 392 for raiders. At 26 s the uplinks are 87% full, and 56% of the parts later than 1 s waited longest for the last relay's.
- **The failure at the peak** still begins 501 of the 537 long outages. A second push to every viewer halves the late parts, but [needs twice the uplinks](silent-sources.md#a-second-source-that-pushes-all-the-time).
- **Messages.** At the full load the idle links are not the cost. Headers, checkpoints, load reports and fork offers are 6.6 of the 11 million a second, and parts 1.2. Load reports rose from 0.70 to 0.94 million, which was not traced.

The machines for these runs cost 66 core-hours.

## The whole target

Simulated: `gusthaven.toml` with `--viewer-weight 4 --seed 303 --diagnose`, at 12aff010, one run on 32 cores. It has 6,000 relays, of which 1,200 collude, 30,000 channels, 1.5 million viewers and a raid of 150,000.
The scenario fixes parts at 200 ms. Real machines cannot carry its 4 Tbit/s, so the times of CPU and disk are those of [the model](simulated-cpu.md). Real relays took [2.4 times its CPU time](real-machines.md#100-machines-with-ordinary-packets).

**Question.** The [first run](#the-whole-target-simulated) kept no trace. Where do the parts' and the relays' time go, and why are the slowest sessions slow? `--diagnose` now follows every viewer, so one run answers both.

**It keeps every property,** with 99.9997% live and an overhead of 1.11. The worst cohort's p99 is 1,245 ms against a goal of 1 s, and the join p99 1,622 ms against 1.5 s.

### How long each phase took

Times are in ms. The limits are calculated, by drawing sites and links with the scenario's weights.

| Phase | Count | Limit: half, 99% | Half | 90% | 99% | Last | How the limit is counted |
|---|---|---|---|---|---|---|---|
| Part, capture to verified | 429,206,639 | 298, 368 | 424 | 590 | 877 | 4,522; 107,894 never | 200 to fill, 33 on the streamer's link, and the direct path |
| The same for raiders | | 283, 353 | 477 | | 1,245 | | The same |
| The slowest part of a session | 1,924,360 | 298, 368 | 725 | 1,278 | 2,146 | 4,522 | The same |
| Join | 465,928 | 630, 810 | 639 | 1,044 | 1,622 | 3,883 | Three round trips to the farthest of five relays, for revocations |
| Join of a raider | 150,000 | 630, 810 | 643 | 1,032 | 1,524 | 3,195 | The same |
| Start of a rewind | 4,756 | 395, 1,160 | 750 | 1,712 | 2,769 | 4,325 | Three round trips each to the nearest of five introducers and of five holders, and 250 KB |
| Cold fetch of a segment | 3,000 | 395, 1,160 | 643 | 1,614 | 2,605 | 3,588 | The same |
| Save | 1,524,103 | 143, 253 | 432 | 528 | 791 | 3,703 | The last part, a round trip to the third home, and one fsync |
| Spread of a proof | 86,792 | Up to 115 | 113 | 161 | 193 | 614 | The direct path |
| Spread of a revocation | 97,812 | 45, 100 | 139 | 203 | 311 | 733 | The same |

Of the parts that never played, 105,731 precede a viewer's first play. The typical part is at 1.4 times its limit, and the typical join at its limit. Their 99th percentiles are at 2.4 and 2.0 times theirs. Saves and revocations are at three times.

### What a part waits for

Mean ms, from the route of every played part.

| Parts | Latency | Filling | Propagation | Its own bytes | Queues, slow start | CPU | A request | A colluder | An earlier part |
|---|---|---|---|---|---|---|---|---|---|
| Up to the 90th percentile | 420 | 200 | 135 | 35 | 38 | 10 | 0 | 2 | 0 |
| The slowest 1% | 1,159 | 202 | 205 | 34 | 427 | 74 | 151 | 41 | 25 |
| The slowest 0.01% | 2,864 | 208 | 208 | 33 | 851 | 117 | 1,180 | 97 | 170 |
| Raiders, up to the 90th | 469 | 200 | 140 | 38 | 75 | 9 | 0 | 7 | 0 |
| Raiders, the slowest 1% | 1,496 | 200 | 175 | 39 | 746 | 66 | 185 | 25 | 59 |

"A request" is the time for which an honest relay held the part until a join or a failover asked for it.

### What the relays do

Mean percentages over the honest relays. The first six columns divide their cores' time. The last two are the time in which the uplink sent, and in which a disk request was outstanding, which no live part waits for.

| Seconds | Computing | Sending | Receiving | Handshakes | Disk | Idle | Uplink | Disk busy |
|---|---|---|---|---|---|---|---|---|
| 8 to 10: 150,000 joins a second | 8.9 | 15.0 | 7.7 | 10.1 | 2.1 | 56 | 74 | 59 |
| 18 to 20: steady | 7.7 | 12.6 | 5.3 | 0.6 | 1.8 | 72 | 66 | 57 |
| 26 to 28: raid, withholding, power loss | 6.1 | 15.1 | 6.3 | 2.3 | 1.9 | 68 | 84 | 58 |
| 44 to 46: after them | 6.6 | 14.2 | 5.5 | 1.4 | 1.8 | 70 | 78 | 57 |
| 56 to 58: shard audits | 6.0 | 14.7 | 6.1 | 7.1 | 1.7 | 64 | 79 | 56 |

**The relays are busy sending, not computing.** Under load, half of the one-second samples have the uplink at 82% or more, a tenth at 92%, and a hundredth at 97%. The processors wait for the network.

### Why the last were last

| The last | Cause | Evidence |
|---|---|---|
| Parts and outages | A fault, and waiting for others | 1,543 of the 1,604 outages over 3 s begin between 22 and 26 s, when 300 relays start to withhold and the 20 busiest lose power. In the one that we read, two carriers refused the viewer as full, and the home that took it had a queue of 1.2 to 1.7 s |
| Raiders' parts | More work | 1.6% are later than 1 s, and half of those come from the raid's first 2 s, in which 75,000 join a channel of about 20 viewers. Queues are half of the slowest 1%. [Many bytes in them were useless](late-parts.md) |
| Joins | Colluders and distance | The slowest had four colluders among its five relays, and its next five referrals were colluders too. The p99 is 1,294 and 1,384 ms at the central sites, and 1,810 and 1,868 ms at the others |
| Rewinds | More work | 20 stalls lasted over 5 s, 14 of them on channels 4 to 14. In the two that we read, each honest holder sent `Busy` for seconds, and a busy or colluding holder cost a timeout of 3 s before the next was asked |

**The two sessions that failed this seed before** did not recur, since any change of a message draws a new run. That build was not kept, so their own traces are lost.

- **The raider who waited 10.4 s** matches a fault that half of the relays colluding brought out at 200 relays, on one of six seeds. A viewer asked further introducers only after its move, and with a page it moved only once an answer confirmed the sample.
  Five colluders that contradicted each other therefore kept it for as long as they liked. It now asks a sixth while it is starved: that session plays after 2.6 s, in place of never. Asking also while it plays was tried first.
  One colluder that names lapsed relays then made it dial for ever.
- **The rewind that waited 13.5 s** was session 551136 on channel 4, which stalls for 6.6 s in this run. Its cause is open, and [the second seed](#a-second-seed) fails by it.

### What stands in the way

- **The typical part** is 47% filling and 33% propagation. Only shorter parts and fewer hops change that. At 50 ms parts this scenario would not fit in the machine.
- **The p99 of parts** is 37% queues. The raiders needed 330,000 late parts in place of 527,000, which [a later run](#a-second-seed) reached. The uplinks are 85% full during the raid, and all viewers of a channel get its large segments at the same moment.
  Lower admission limits would shorten the queues, but the scenario leaves honest relays no capacity for that. A join slower than 800 ms also makes the parts of that time late, whatever the relays do.
- **The join p99** is distance: [a viewer would have to know the homes](control-links.md#where-a-joins-time-goes) before its first dial.
- **Rewinds do not scale with the audience.** A channel's recent segments have five plain holders, whatever its size, and their readers get what live viewers leave, or 3% of the uplink. Channel 14 had about 25 rewinding viewers (calculated).
  A rewind that finds them busy asks the holders of shards, and [their rebuilds can fill every uplink](rewinds-at-scale.md#rebuilds-feed-on-themselves).

The run took 43 minutes and 11.5 CPU-hours, since the hypervisor took a third of the machine for most of it. With the diagnosis it needed 62.3 GiB and 1.6 GiB of swap.

### A second seed

**Question.** Does the whole target keep every property on an unseen seed, with the changes to late parts, to introducers and to the publisher's failover? What do they gain at full size?

**It fails, by two rewinds.** Seed 707 at 2069a541, one run of 24 minutes. They waited 15.1 and 13.3 s, on channels 54 and 2 (P4). In the trace of the second, both honest holders sent `Busy` every second.
27 stalls of rewinds lasted over 5 s. Every other property holds, with 99.9996% live and an overhead of 1.11.

| Phase, ms | Half | 90% | 99% | Last |
|---|---|---|---|---|
| Part, capture to verified | 422 | 582 | 889 | 4,522; 110,794 never |
| The same for raiders | 444 | | 958 | |
| The slowest part of a session | 725 | 1,270 | 2,146 | 4,522 |
| Join | 639 | 1,036 | 1,622 | 3,736 |
| Join of a raider | 643 | 967 | 1,376 | 3,031 |
| Start of a rewind | 745 | 1,704 | 2,703 | 3,293 |
| Cold fetch of a segment | 688 | 1,606 | 2,605 | 3,588 |
| Save | 434 | 528 | 786 | 3,801 |
| Spread of a proof | 159 | 206 | 243 | 705 |
| Spread of a revocation | 142 | 206 | 311 | 733 |

- **The raiders now meet 1 s.** 0.7% of their parts are later, against 1.6%, and in the raid's first 2 s 26% of the joiners' parts are, against 54%. The seed differs too, and its raided channel has fewer large segments, so this is not the change's gain alone.
- **The worst cohort is now the most distant site,** at 1,012 ms. It had 1,004 ms on the first seed.
- **The failures did not get cheaper.** 1,858 of the 1,928 outages over 3 s begin between 22 and 26 s.
- The relays' shares of time are within 1.2 points of the first seed's, except that the uplinks are at 85% at 44 s.

A tenth (`gusthaven-600`, weight 4, seed 412, with the changes to late parts and introducers) keeps every property, with a worst cohort of 1,163 ms and a join p99 of 1,712 ms. No further seed, no run with single viewers
and none at 50 ms parts was finished, for lack of CPU time. Nor was the load raised on real machines.

## 3 million viewers on one channel

**Question.** What breaks first when 20,000 viewers a second join one channel, up to 3 million? At a hundredth of the size it is the uplinks, from about 19,000 viewers. That cannot show
the depth of the tree, the homes' load, or the referrals among 6,000 relays. `scenarios/event-3m.toml` needs one machine with 32 cores.

**The uplinks break first, at 2.0 million viewers.** Simulated at full size with weight 4, seed 501, one run, with the [change to late parts](late-parts.md). It took 22 minutes and 34 GiB.
The stream has 2 Mbit/s on average. The 5,100 honest relays have about 5.05 Tbit/s, so the limit is 2.5 million viewers.

| Viewers | What happens |
|---|---|
| Up to 0.7 million | The p99 of parts is under 1 s, except in the first 5 s, while the swarm forms (up to 1.6 s), and in six later seconds (up to 1.4 s) |
| From 0.9 million | Each large segment reaches all viewers at once. The p99 is then 1.6 to 1.8 s for a second, and about 800 ms otherwise |
| From 1.8 million | The join p99 stays above 2.2 s |
| From 2.04 million | Over 1% of the parts are never played, and the live share falls below 100%. That is 81% of the limit |
| 3 million | About 80% are live, at up to 4.9 Tbit/s. 288,000 never play |

- **Nothing collapses, and no safety property fails.** The streamer's traffic does not grow, every segment is saved (p99 692 ms), and a part takes four to six hops.
- **The join rate is no limit.** Up to 1.3 million viewers the join p99 is about 1,230 ms, and handshakes take 1% of the relays' cores. In the overload they take 5 to 7%, and the mean relay stays 77% idle.
- **Large relays fill last.** At 1.7 million viewers the median relay of 1 Gbit/s sends at 88%, and that of 10 Gbit/s at 46%. Those hold 30% of the capacity. A swarm's width counts ranks and not their bandwidth,
  so viewers reach them only by being shed. That is why queues form long before the network is full.
- **Established viewers are not protected.** They are live for 97.5% of their time, against 99.9% in the smaller overloads' goal. Admission leaves too little room for a run of large segments on the one channel that fills every relay: from 145 to 148 s the live share fell by ten points.

## Earlier runs

They had two questions.

1. The whole target (6,000 relays, 1.5 million viewers, 3 Tbit/s) fits only in the simulator. What are its tails, and what causes them?
2. No run has had more than 1,000 real relays, and 6,000 need over 150 GB, which one machine lacks. Does a real roster of 6,000 start,
   keep its leases and flood its records, and do joins, a raid, a fork and a revocation then take what the simulator predicts?
   `scenarios/machines-6000.toml` needs 100 machines of four cores. A tenth of it runs first, to check the size.

### A tenth, at 100 relays for each four cores: collapse

Real, 21c130a5, one run: 600 relays on six machines, 30 channels, 500 viewers and a raid of 1,500, with 5 KB segments. The simulator passes it.

| Time, s | Relay machines busy | Relays, user + kernel | Tunnels | Packets a second, each machine | Connections, each machine |
|---|---|---|---|---|---|
| Joint start (22 s) | 99% | 64% | 9% | 38,000 | 4,400 |
| 5 to 15, audience arriving | 59% | 23% | 16% | 49,000 | 6,500 |
| 15 to 25, steady | 75% | 34% | 16% | 67,000 | 11,700 |
| 30 to 35, raid | 97% | 44% | 18% | 123,000 | 21,700 |
| 60 to 70 | 98% | 45% | 18% | 124,000 | 33,400 |

The guess that machines cost what the viewers cost was wrong. At 22 s, relays received 65,000 messages a second, of which 1,000 were parts. Fork
comparison was 25,000, pings and their answers 19,000, and the overlay's digests 8,600. Once the machines were full, pings rose to 43,000 a second and
handshakes doubled, and nothing recovered: the live share was 31%. A relay that shares its machine is late without being busy itself, so it refused little.

At b1e219de, with fork comparison bounded, roster changes batched and the new control links, the same tenth passed at the same density: p99 745 ms, live share 100%,
machines 64 to 81% busy. These machines had AVX-512 and the first ones did not, so the gain is not the code's alone. With 50 relays a machine, p99 was 672 ms.

### 6,000 real relays

Real, b1e219de, one run of `machines-6000`: 60 relays on each of 100 machines of four cores, 31 load machines, round trips of 90 to 230 ms between four sites and 2 ms
within one. 1,200 relays collude. 300 channels, 5,000 viewers and a raid of 15,000, with 5 KB segments in 200 ms parts. That is the whole roster, a tenth of the raid
and 1% of the channels: the target's 3 Tbit/s would need thousands of these machines. Processors differ by up to a factor of two between them.

**It failed, narrowly.** Five viewers of one channel were not live for 5.5 s (the limit is 5), and a streamer's traffic grew 1.503 times (the limit is 1.5). The live share was
99.965%, nothing saved was lost, and no other property was violated. One relay received ten times its bound on messages.

| Phase | Count | Limit | Half | 90% | 99% | Last | The limit is |
|---|---|---|---|---|---|---|---|
| Joint start, until 99% of the roster | 200 sampled | 7 s | 42 s | 44 s | | 59 s | 12,000 signature checks a relay, at an assumed 37 µs, 15 relays a core |
| Part, capture to verified | 3,764,544 | 245 ms at half, 315 at 99% | 303 ms | 416 | 864 | 4,555; 3,135 never | 200 ms and the direct path |
| The slowest part of a session | 21,106 | 315 ms | 856 ms | 1,163 | 2,703 | 4,555 | The same |
| Join of a raider | 15,000 | 270 ms at half, 690 at 99% | 614 ms | 930 | 1,294 | 2,114 | Three round trips to the streamer's site |
| Save | 16,721 | About 100 ms | 342 ms | 475 | 815 | 5,210 | One round trip to the third domain |
| Cold fetch of a segment | 300 | 270 ms | 377 ms | 1,188 | 1,778 | 2,179 | Three round trips |
| Spread of a proof | 5,157 | 115 ms | 132 ms | 200 | 664 | 4,063 | The longest path |
| Spread of a revocation | 5,180 | 115 ms | 131 ms | 201 | 373 | 2,769 | The same |

Of the parts that never played, 2,867 precede a viewer's first play. The fork was detected in 586 ms.

Shares of the relay machines' time, from `/proc` once a second. Sending is the relays' kernel time and the tunnels. The rest is interrupts and the harness.

| Time | Computing | Sending | Disk | Hypervisor | Idle | Busy: half, 90%, last machine | Packets a second |
|---|---|---|---|---|---|---|---|
| Start, 15 to 30 s | 56% | 22% | 0% | 8% | 1% | 99, 100, 100% | 38,000 |
| Started, no channel | 3% | 6% | 0% | 4% | 79% | 18, 29, 61% | 16,000 |
| Steady audience | 14% | 24% | 1% | 6% | 38% | 60, 70, 91% | 72,000 |
| Raid | 18% | 27% | 1% | 7% | 29% | 70, 80, 94% | 98,000 |
| Failures and fork | 18% | 27% | 1% | 7% | 25% | 74, 84, 96% | 119,000 |

**What it shows.**

- The typical part is within 1.25 times its limit, and two thirds of it is the wait for the part to fill. No machine's speed changes that; only shorter parts do.
- The 99th percentile is 440 ms in quiet seconds, 840 to 1,450 ms during the raid and about 1,150 ms when relays fail. So the tail is waiting: for referrals in a join, and for a deadline in a failover.
- The machines are busy with messages that carry no video. At 45 s relays received 733,000 a second: 268,000 pings and answers, 222,000 of fork comparison, 95,000 digests, and
  under 13,000 parts. Relay links that stay open are probed once a second, and their number kept growing. No function of the product takes 1% of a profile in the raid; the kernel's packet path leads.
- The start is computing, six times its limit. Signatures lead its profile, then `RosterTable::get`; a relay received 7 MB, and one 37 MB. The lab's own derivation of 6,000 keys in each process is in that figure.
- **The last ones** fall between 46 and 54 s, in which p99 reached 2.1 s. Four relay machines then had no idle time to speak of, and on three the hypervisor took 27 to 47%; the sampler itself ran up to 1.5 s late there.
  All 20 of the longest outages are on channel 25. That its homes or its streamer were on those machines is likely, and not shown: the history was not kept.

**A first attempt ran nothing, and cost 107 core-hours.** The programs had not reached six of the 132 machines, and the coordinator waits for all. The second attempt
checked every machine first, and cost 64. The three runs at a tenth cost 7.

### The whole target, simulated

**Question.** The tenth runs beside other work, but `gusthaven` needs 32 idle cores and most of 64 GB. Does it fit in those and in 30 minutes, does it pass,
and what fails at 6,000 relays that does not at 600? One separate machine of that size answers it.

**It fits, and fails by two sessions.** Simulated, seed 303, weight 4, one run, on 31442b40 with the faster joins and the [memory changes](simulating-the-target.md#a-third-pass):
1,994,160 sessions, 99.9997% live, an overhead of 1.11, and none of 3,000 audited segments lost. Times are in ms.

| Phase | Count | Half | 90% | 99% | Last |
|---|---|---|---|---|---|
| Part, capture to verified | 429,206,567 | 426 | 590 | 868 | 4,358; 104,453 never |
| The same after the first play | 427,120,541 | 426 | 586 | 827 | 4,358; 1,611 never |
| The slowest part of a session | 1,924,424 | 729 | 1,270 | 2,130 | 4,358 |
| Join | 466,096 | 635 | 1,036 | 1,622 | 10,420 |
| Join of a raider | 150,000 | 643 | 1,016 | 1,483 | 10,420 |
| Start of a rewind | 4,756 | 750 | 1,688 | 3,047 | 3,408 |
| Save | 1,524,108 | 432 | 528 | 786 | 3,523 |
| Cold fetch of a segment | 3,000 | 647 | 1,614 | 2,556 | 3,801 |
| Spread of a proof | 86,792 | 122 | 162 | 197 | 614 |
| Spread of a revocation | 97,808 | 136 | 201 | 311 | 733 |

- **The raiders miss 1 s,** with a p99 of 1,204 ms; every other cohort is under it. The p99 of all parts is about 750 ms in calm seconds, and 1,070 to 1,630 ms from 23 to 27 s, when 300 relays
  begin to withhold and the 20 busiest lose power.
- **Joins miss 1.5 s by distance.** Their p99 is 1,286 and 1,368 ms at the two central sites, and 1,761 and 1,827 ms at the others.
- **One raider first played after 10.4 s** (P5b and P8; session 479884, which joined at 26.2 s). The next slowest join took 3.9 s. Such an outlier suggests a viewer that heard only
  colluders, which five random relays give 48 of 150,000 viewers. It was not traced.
- **One rewind waited 13.5 s for a segment** (P4, counted four times for its weight; session 551136, from 41.8 s). It is on the fourth most popular channel, and had waited 6 s for its first part.
  Such a channel's homes serve ten times the rewinds that they do at a tenth, which is the likely cause. It was not traced either: `--trace session:479884,session:551136` takes another run.
- **Shard audits are the largest load that a tenth hides.** From 56 s to at least 63 s each relay accepts 106 to 139 connections from relays a second, against 22 to 31 before, and relays' CPU time rises by
  a fifth. That is three times the mean that we calculated. All channels start together here, so their first audits coincide; closing idle audit links early adds to it, by an unmeasured share.

The same machine then runs `processes-1000`, which needs 32 idle cores: do 1,000 real relays keep every property with colluders, churn, a raid, a fork and a revocation?

### 1,000 real relays on one machine

Real, 7365fd59, 32 cores, emulated links, 5 KB segments in 200 ms parts, 200 colluders, 11 relays replaced and 8 asleep, one run each.

| Channels; viewers; raid | Machine busy | Live | Part p50, p99 | Join p99 | Revocation, proof | Verdict |
|---|---|---|---|---|---|---|
| 50; 1,000; 2,500 | 100% from the 20th second, 1,500 runnable threads | 8% | Infinite | Infinite | Never everywhere | Void: the generator was 2.4 s late |
| 10; 200; 600 | 17% idle network, 45% steady, 90 to 99% after the failures | 100% | 432, 1,704 ms | 1,450 ms | 5.9, 2.0 s | Valid. Fails P7 alone: the raided streamer's traffic grew 2.04 times |

The first size was scaled down from the run on 132 machines, which was a wrong guess: the emulator's threads take about as much CPU as the relays' own. As before, relays that share
a full machine do not recover, because each is late without being busy. In the second run the peak came with 20 relays restarting and the fork, not with the raid.

## The target after the fixes of slow links

**Question.** Do the changes to hedges, quorums and a relay's memory keep every property of `gusthaven` on seed 707 and an unseen one, and of the tenth at 50 ms on three?
It needs 32 idle cores and 64 GB, so one separate machine of that size answers it. The same machine runs 10,000 unseen seeds of the model test.

Simulated, between fbf5becf and fd8e0ff9, with the fix of the simulator's downlink and before the measured uplink. The tenth keeps every property on seeds 30101 to 30103, with worst cohorts of 598, 983 and 569 ms.
A first run of `gusthaven` ran out of memory after 15 simulated seconds, since its build lacked the feature `system-allocator`. With it, seed 707 reached 58 of 72 s in 61 GiB, and ran out too. So the question is open for the whole target, and the next run needs swap.

The model test had violations in 19 of the seeds `71000000..71010000` at b086a0b3. After the fixes that those led to, it has them in 12 of `74000000..74010000`.
