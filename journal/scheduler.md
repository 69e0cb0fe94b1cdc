# One scheduler for live parts

## Problem

0.4.0 chose a part's supplier with some twenty rules in the viewer and as many in the relay, each added
for one failing seed. Nobody knew which still mattered. All figures here are simulated.

## Ablation of 0.4.0's viewer

Each rule was switched off alone, on seeds that none was tuned on: 120 random fault scenarios, 40 with
links of 1.5 times the stream's rate, and 40 with long lossy paths.

| Rule removed | Effect |
|---|---|
| None | Random: p99 1,179 ms, worst cohort 1,534 ms, 4 seeds with an outage over 1 s. Slow links: 1 seed with an outage |
| The model of the viewer's own link | Slow links: 40 seeds |
| The limit on probes | Slow links: 32 seeds |
| Disconnecting the loser of a race | Slow links: 4 seeds, one for 9.8 s |
| Insisting on control links | Random: worst cohort 1,670 ms, 8 seeds over 1 s |
| Overtaking a slow request | Random: worst cohort 1,624 ms |
| Trials | Overhead falls from 1.182 to 1.139 |
| Eight others | Nothing measurable |

## The scheduler

`gust_wire::schedule` keeps what mattered: a deadline from each peer's estimate, a hedge when it passes, and
a model of the receiver's link. `Cancel` replaces disconnecting. The viewer and the relay use it; the
archive fetch has its own assignment of whole segments.

The old rules against the scheduler, with the same relays and the same search, on the tuning seeds:

| | Old rules | Scheduler |
|---|---|---|
| Random: p99, worst cohort | 1,159 ms, 1,607 ms | 1,144 ms, 1,501 ms |
| Random: seeds with an outage, over 1 s, over 5 s | 27, 9, 1 | 21, 7, 0 |
| Slow links: seeds with an outage | 8 | **11** |
| Lossy paths: p99 | 1,837 ms | 1,777 ms |
| The busiest relay pauses: added p99 in the worst second | 549 ms | 499 ms |
| The same: overhead | 1.065 | **1.085** |

The whole release against 0.4.0, on 80 unseen random fault scenarios. The new checker is stricter about
gaps, and every node's code differs, so this is not a measure of the scheduler alone.

| | 0.4.0 | Now |
|---|---|---|
| p99, worst cohort (geometric means) | 1,117 ms, 1,490 ms | **1,190 ms, 1,708 ms** |
| Viewer time not live | 0.042% | **0.056%** |
| Seeds with an outage, over 1 s, over 5 s | 16, 4, 0 | 15, **9, 3** |

The goals of 400 ms for a pause, and of an outage in under 2% of seeds, are missed.

## Slow links

After a failover, half of the parts on a slow link were duplicates. A relay that had just attached sent
its newest parts first and the skipped ones later, and a race's winner resent what the losers had
delivered. Cancelling both, and adding the link's time for one part to a deadline, cut the time not live
from 0.133% to about 0.04%. Four seeds in ten still have a gap.

| Attempt that failed | Result on slow links |
|---|---|
| Trials without backoff | 23 of 40 seeds with an outage: on a full link a standby's headers are always earlier |
| Skipping to the edge after a stall of 1.3 to 2.1 s | 0.4% to 0.7% not live |
| Ending a race after two late duplicates, for a real link on which several pushes never settle | No gain, and two path tests fail. The real case is open |
| No hedge while the link is full; one hedge at a time; no overtaking | No change |

## Size

The live viewer had 180 named constants in 6,961 lines. It has 115 in 8,125, and the scheduler 20 in 1,141.
Renditions, stall reasons and first contact are new, so the aim of fewer lines is missed.
