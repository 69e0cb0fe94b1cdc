# The target network, simulated

`scenarios/gusthaven.toml` has 6,000 relays, 30,000 channels, 1.5 million viewers and a raid of 150,000. A fifth of the relays collude: 600 attack throughout, 300 deliver 250 ms late, and 300 serve well and then stop together in mid-raid. The honest relays have about 990 Mbit/s each on average, and send about 890.

The first design failed it. The sections up to "Making it pass" describe that state.

All figures are simulated, from one run of seed 1 each, at commit 6ade81f unless stated.

```sh
gust-lab run scenarios/gusthaven.toml --backend simulator --output output/gusthaven
```

| | Goal | 60 relays | 600 | 6,000 | 6,000 at de9e4a4 |
|---|---|---|---|---|---|
| Latency p50, ms | | 399 | 420 | 444 | 455 |
| Latency p99, ms | 1,000 | 1,016 | 1,253 | 2,343 | infinite |
| Worst cohort p99, ms | 1,500 | 1,376 | 1,466 | 2,867 | infinite |
| Raiders' join p99, ms | 2,000 | 1,556 | 2,294 | 2,933 | 4,817 |
| Join p99 of all viewers, ms | | 1,909 | 2,703 | 3,998 | 10,748 |
| Live share | 99.9% | 99.99% | 99.96% | 99.80% | 99.08% |
| Revocation to the last node, ms | 2,000 | 643 | 729 | 815 | 819 |
| Proof to the last node, ms | 2,000 | 610 | 729 | one viewer never | 1,036 |
| Payload copies per relay | 1.15 | 1.010 | 1.011 | 1.018 | 1.039 |
| Overhead | 1.25 | 1.103 | 1.105 | 1.156 | 1.198 |
| Streamer growth | 1.5 | 1.03 | 1.02 | 1.03 | 1.36 |
| Audited segments lost | 0 | 0 of 100 | 0 of 300 | 2 of 3,000 | 0 of 3,000 |
| P5b violations | 0 | 2 | 47 | 5,365 | 39,627 |
| P8 violations | 0 | 0 | 1 | 2,143 | 24,637 |

No run violated P1, P2, P4, P5a, P6 or P7. The full scenario has 2.0 million sessions.

## Cost per relay

| | 60 relays | 600 | 6,000 |
|---|---|---|---|
| Egress under load, Mbit/s | 855 | 862 | 886 |
| Egress 9 s after the viewers have left, Mbit/s | 1.2 | 2.2 | 2.2 |
| Modelled CPU, s/GB | 2.2 | 2.5 | 3.0 |

The CPU model leaves out ranking, which scans the whole roster for each new channel. While viewers arrived in the first full run, ranking took about 16% of the simulator's own time.

## What fails

- **Recovery when 300 relays stop together.** The live share falls to 99.1% and takes about 15 s to return. The longest outages, up to 28 s, are on small channels. The likely cause is that few honest relays have spare capacity and viewers search long for them; no full-size run was traced.
- **Latency before any relay turns.** At full size the p99 is 1.7 to 2.3 s in the ten seconds after the audience has arrived. The cause is not known.
- **One viewer never received the conflict proof.** Four of its five bootstrap relays were malicious. It did learn of the revocation.
- **Two saved segments were lost.** All five relays that acknowledged each were malicious, which is outside the promise.

## The swarm shrinks after a raid

On `raid.toml`, lengthened to 140 s and with a median stay of 15 s, 5 relays received the raided channel's payloads before the raid and 38 at its peak. Ten seconds after nearly all raiders had left, 6 did. This was not measured at full size.

## Cost of the runs

On a 32-core VM that was shared with other work.

| Scenario | Wall time | CPU time | Peak memory |
|---|---|---|---|
| `gusthaven-60`, 3 threads | 53 s | 2.3 min | 0.7 GB |
| `gusthaven-600`, 14 threads | 2.6 min | 30 min | 7.5 GB |
| `gusthaven`, 3.4 billion events | 20 min | 367 min | 85 GB |
| `gusthaven` at de9e4a4, 3.9 billion events | 36 min | 443 min | 91 GB |

## Making it pass

All figures are simulated, from one run each on a shared machine. "600" is `gusthaven-600.toml` and "6,000" is `gusthaven.toml`, both cut to 45 s and without the audit. The cut removes calm seconds, so its percentiles are worse than the whole scenario's. The viewer and the publisher changed at the same time, so only the rows marked "alone" show one side's gain.

### The roofline

After the crash at 25 s, seed 1 of 600 has 461 Gbit/s of honest capacity. Its 162,000 viewers on honest relays, 12,000 copies between homes and a minimal 4,000 or so other relay streams need about 88% of that. The first design used 24,000 relay streams, and the median relay was 90% committed. All channels burst in even seconds, so the network's demand also swings by about 5% each way. No referral policy finds room that does not exist: waste had to go first.

### Steps

| Change | Network | P5b | Latency p99, ms | Join p99, ms | Overhead |
|---|---|---|---|---|---|
| None (777813a) | 600 | 46 | 1,343 | 2,720 | 1.100 |
| Admit first and rebalance; 100 viewers a carrier; hand lone viewers back (44462ab with limits 1 to 5 points higher, alone) | 600 | 2 | 1,286 | 2,056 | 1.087 |
| Four tiers and proximity by domain (8daa28a), with the viewer's new failover | 600 | 0 | 1,204 | 1,909 | 1.132 |
| The same | 180 relays, 20 s | 0 | 1,057 | 1,450 | 1.129 |
| Refuse a standby's requests when full; shed from 60%; give lone streams up sooner (8bc661a) | 180 relays, 20 s | 0 | 958 | 1,425 | 1.108 |
| No lone viewers in an overload (a01f954), with a viewer that spares a queueing source and a publisher that leaves a delaying home | 180 relays, 20 s | 0 | 844 | 1,401 | 1.104 |
| Bounded fan-out and the rate fix (2d97da4) | 6,000 | 0 | 975 | 1,925 | 1.096 |
| Room at a viewer's own relays; loads by domain (3fb067c) | 600 | 1 | 893 | 1,745 | 1.077 |
| Equal durations in the cache (most of 77fe24a), with the viewer's earlier skip | 600 | 0 | 893 | 1,729 | 1.076 |

The first step cut relay streams from 23,900 to 17,800 and refusals during the crash from 151,000 to 51,000 in 5 s. It also raised the calm-period p99 from 760 to 930 ms, because the viewer of that time left its source before the new one delivered. With trials it is 660 ms.

The run at 6,000 passed every property. It missed one goal: the roughly 17 earlier viewers of the raided channel had a p99 of 1,647 ms. Its longest outage was 4.998 s, so it had no margin, and the last two steps followed from its traces. It took 25 min and 305 CPU-minutes with `--diagnose`, and about 80 GB.

### Seeds that were not tuned to

At 77fe24a. Every run passed every property. Times are in ms unless stated.

| Scenario | Seed | Latency p99 | Worst cohort p99 | Raiders' join p99 | Live share | Overhead | Longest outage, s |
|---|---|---|---|---|---|---|---|
| Goal | | 1,000 | 1,500 | 2,000 | 99.9% | 1.25 | 5 |
| `gusthaven`, cut to 40 s with a drain of 5 s, no audit | 2 | 909 | **1,630** | 1,499 | 99.999% | 1.076 | 3.9 |
| `gusthaven-600` | 11 | 721 | 889 | 1,409 | over 99.999% | 1.082 | 1.4 |
| `gusthaven-600` | 12 | 840 | 1,212 | 1,458 | over 99.999% | 1.080 | 1.6 |
| `gusthaven-60` | 11 | 877 | 1,163 | 1,712 | over 99.999% | 1.033 | 0.0 |
| `gusthaven-60` | 12 | 795 | 1,294 | 1,393 | over 99.999% | 1.080 | 0.0 |
| `gusthaven-60` | 13 | 700 | 1,114 | 1,319 | over 99.999% | 1.086 | 0.2 |
| `gusthaven-60` | 14 | **1,147** | 1,491 | **2,048** | over 99.999% | 1.050 | 3.8 |

At full size the worst cohort is again the dozen or so earlier viewers of the raided channel; the next is at 1,090 ms. They were not traced. They are on the homes, which the raid fills and the crash then picks as the busiest. Seed 14 was not diagnosed.

The worst case is still not bounded by construction. In the traced long outages, a source's failure coincided with a run of full and malicious relays.

### Three faults that showed only at full size

| Symptom | Cause | Fix |
|---|---|---|
| Relays sent up to ten times what they had committed while the audience arrived | A channel's rate was a mean over 10 s that included the idle publisher's empty parts | Empty parts are left out, and the last 2 s count too |
| Each home of a hot channel pushed to up to 240 relays, and parts reached tier 3 with a median age of 575 ms at 4 s | One sampled viewer stands for 1,200, so hundreds of relays took a hot channel for a small one and attached to its homes. The late homes made more viewers insist, which added more such relays | A limit on children, and a step down the tiers on refusal. With both fixes the homes pushed to at most 35, and the median age was 136 ms |
| Three quarters of the stalls were on the tenth of channels with 600 KB/s | A full cache gave each feed equal bytes. A 10 Gbit/s relay had about 150 feeds, and so held 1.4 s of such a channel (calculated): too little for a failover | Equal durations, and a default size that follows the bandwidth |

The first two were the unexplained latency before the raid. At 6,000 the p99 is now 1,327 ms in the first judged second and under 700 ms from the third. Depth was a wrong guess: each tier adds only 15 to 20 ms to the median.

### What it cost elsewhere

Higher admission limits starved archive reads in `overload.toml`, which come last in the send queue: up to 16 rewinds played nothing within 10 s (P4).

| Remedy | P4 violations, seeds 1 / 2 / 3 |
|---|---|
| Lower limits, and no lone viewers while the peers are full | 0 on seed 1; 1 / 3 on seeds 1 and 2 once failovers could borrow from backlogs |
| Count 6% as used while a reader waits (not kept: refusals and handshakes filled the room) | 2 / 3 / 0 |
| Above 85% load, a reader's oldest segment overtakes viewers in 3% of the capacity | 0 / 0 / 0 |

That scenario's live share on seed 1 rose from 92.1% to 99.5%. Part of that is luck: its crash takes the busiest relays, which are no longer always both large ones.

On real machines with 2 KB/s channels, shedding 6% of the capacity a second was a CPU-bound relay's whole audience, and single relays got 300 to 650 handshakes a second. The limit is now a share of the egress.

### Shrinking at 600 relays

The relays, attacks and raid of `gusthaven-600.toml`, with 6,000 other viewers, a median stay of 10 s and a duration of 110 s. At 77fe24a, seed 1, honest relays only:

| Time, s | 19 | 34 | 54 | 64 | 74 | 84 | 109 |
|---|---|---|---|---|---|---|---|
| Viewers of the raided channel | 9 | 15,045 | 7,203 | 3,508 | 1,982 | 1,197 | 448 |
| Relays that receive its payloads | 5 | 452 | 435 | 223 | 62 | 28 | 19 |

### Still open: 20 Mbit/s streams on small relays

`raid.toml` with 20 channels of 2,500 KB/s, 120 viewers and 80 raiders. Live share in percent, seeds 1 / 2 / 3:

| Viewers' links, Mbit/s | 777813a | 2d97da4 |
|---|---|---|
| 50 and 200 | 99.80 / 99.06 / 99.94 | 99.99 / 99.82 / 99.76 |
| 20 and 100 | 100 / 100 / 97.76 | 100 / 99.08 / 100 |

Three of the six runs still fail P5b. In the one that was diagnosed, the loss of two homes stalls the raided channel for about 2 s, and the backlog then takes 8 s to drain through relays of 200 to 600 Mbit/s. With links of 20 Mbit/s, overhead was 1.42 to 1.64 and is now 1.72 to 1.87. The probable cause is that viewers who can never keep up go on insisting at relays that must fetch the channel for them.

## The unmodified scenarios at 1a52ad1

Simulated, seed 1, one run each. All pass every property. The full run took 19 min 42 s beside other work, 399 CPU-minutes and 88 GB.

| | Goal | `gusthaven-60` | `gusthaven-600` | `gusthaven` |
|---|---|---|---|---|
| Relays |  | 60 | 600 | 6,000 |
| Sessions |  | 19,880 | 199,454 | 1,993,498 |
| Latency p50 |  | 389 ms | 403 ms | 412 ms |
| Latency p99 | 1,000 ms | 705 ms | 815 ms | 860 ms |
| Worst cohort p99 | 1,500 ms | 782 ms | 1,065 ms | 1,458 ms |
| Raiders' join p99 | 2,000 ms | 1,270 ms | 1,622 ms | 1,614 ms |
| Live share | 99.9% | 100.0000% | 99.9998% | 99.9996% |
| Longest outage | 5 s | 0.0 s | 3.6 s | 4.0 s |
| Revocation to the last node | 2,000 ms | 639 ms | 729 ms | 815 ms |
| Proof to the last node | 2,000 ms | 518 ms | 729 ms | 729 ms |
| Payload copies per relay | 1.15 | 1.008 | 1.009 | 1.009 |
| Overhead | 1.25 | 1.081 | 1.072 | 1.078 |
| Growth of the raided streamer's traffic | 1.5 | 1.03 | 1.02 | 1.02 |
| Audited saved segments lost | 0 | 0 of 100 | 0 of 300 | 0 of 3,000 |
| Mean egress per relay from 30 to 50 s |  | 693 Mbit/s | 684 Mbit/s | 671 Mbit/s |
| Modelled relay CPU-s/GB |  | 2.2 | 2.4 | 2.6 |
