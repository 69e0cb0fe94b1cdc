# Bounded work in a relay

**Problem.** A network that was healthy at 60 to 80% of its CPU never recovered after all its relays had paused for
10 s. Each reaction to a failure was cheap for one relay, and their sum exceeded the spare capacity of all.

## The loops

Found by counting messages and subscriptions on real processes (500 viewers, 40 channels), for one relay of 0.4.0:

| | Before the pause | After it |
|---|---|---|
| Channels carried | 6 | 34 |
| Upstream subscriptions | 24 | 588 |
| Messages received a second | 327 | 6,161 |

| Loop | Fix |
|---|---|
| A late relay saw its own delay as its upstreams' silence, and subscribed to more | While late, it extends its timeouts by up to 3 s |
| Every channel searched by itself, so the cost grew with channels times relays | One retry budget pays for all redials, subscriptions, hedges and repeats |
| Viewers scattered, and each relay started to carry every channel that one of them insisted on | A new channel is granted from spare capacity. Subscribers and links are kept through the outage |
| Each added upstream sent every header, and each copy cost a signature check | A header is looked up by hash first. A possible substitute home announces only if it has the publisher |
| Old parts from honest peers counted as replays, and cost those peers their links | An expired part is dropped before verification, and counts against nobody |
| Unanswered challenges were repeated to more upstreams | Repeats back off |
| The backlog of the pause was forwarded in order, behind which the live edge waited | The relay resumes at the newest keyframe, once |
| Backlogs and repair started at the moment of recovery | They get a floor for as long as the relay was late, up to 5 s |

A relay is also late when its downlink is full, when a third of its feeds are delayed at once, and just after it has
caught up on control records. Each was a case in which a relay with prompt timers blamed healthy peers.

## Results

Real processes, one machine that other work kept busy, one run of the full reproduction: 90% of viewers were live 2 s
after the pause, and recovery took 3 s. Channels on one relay went 33, 36, 32 (before, peak, after), upstreams 123, 146,
123, and messages a second 1,154, 3,151, 1,198.

Seconds to recover, one run each. The goal is 5.

| Fault | Simulated, `a57bf12` | Real, 24 machines | Real, 40 one-core machines, before the last four fixes (`daf29d3`) |
|---|---|---|---|
| All relays pause | 3.5 | 2.7 | 3.6 |
| All are starved of CPU | 3.0 | 1.9 | **6.2** |
| All restart | 3.0 | 4.2 | **9.1** |
| A partition heals | 1.5 | 0.9 | 3.9 |
| A region fails | 0 | | 0 |
| All pause, near full CPU | 3.8 | | |

On one machine at 81% of the relays' CPU, the pause took **7 s**. Later figures are in [performance](../docs/performance.md).

In those simulated runs every relay stayed within its bound on work. Viewers reached 1.7 times theirs, and publishers 1.1.

### A one-way partition of 300 relays

Simulated, three seeds: 1,500 viewers, 60 channels, 15% of the relays malicious, and a fifth of the network cut off one
way for 22 s. Two faults are **open**.

- Some relays did 3.9 to 4.8 times their allowed work, mostly around the heal, such as 2,057 messages in 10 s against 515. Recovery
  still took 2.6 to 3.2 s. The cause was not traced.
- On two seeds, 6 and 2 viewers were not live for 5 to 24 s despite an honest path. Three of the longest were traced. A viewer
  knows only its introducers, a sample of eight relays and a few carriers, and each kept redialling those beyond the cut.
  A larger reserve of addresses, learnt while healthy, was not tried.

## Admission

| Overload | Before | After |
|---|---|---|
| Channels over bandwidth, simulated: goodput | 1% | 77% with admission, then 95 to 97% |
| Channels over CPU, real, one run: established viewers' live time, and recovery | 96.7%, never | 99.98%, 0 s |
| Viewers over bandwidth, simulated: established viewers' live time | | 99.79 to 99.97%, against a goal of 99.9% |
| Relays that hold only five streams, simulated: the same | 80 to 89% | 91 to 99.9% |

- Channels arrive faster than their rates can be measured. A relay therefore reserves three times the usual rate for an
  unmeasured channel, measures early, and drops its newest unwatched channels if it has still admitted too many.
- A feed that had just ended no longer counted as load, although its bytes were still queued. It now does.
- Headroom grows only while refusals show that demand exceeds capacity. A relay of 200 Mbit/s delivers 183, against 159
  with fixed headroom (real).

**Open.** With five streams to a relay, one stream is 20% of its capacity. On 24 machines established viewers still
lost 2.1% of their time, and goodput was a third of capacity (real, before the reserve for unmeasured channels).
On real processes, viewers over CPU recovered in 7.1 s.

## What failed

All simulated.

| Try | Result |
|---|---|
| Suspend all timeouts for 5 s after lateness | A busy relay is often late, so it never replaced a dead upstream. A bounded extension took the busy pause from never to 6.6 s |
| Send a challenge to three random upstreams at most | Proofs were lost when four homes dropped challenges |
| Keep one pending nonce for each subscriber | A child's batch replaced its previous one, whose viewers got no proof |
| Skip each part that a newer keyframe supersedes | Holes, and a second stall |
| Admit to 90% of peak rates, always | `gusthaven-60`, seed 22: joins took 3.7 s, and two properties failed |
| Drop the newest viewers when overcommitted | They returned at once and displaced others: established viewers were live 47 to 56% of the time |

## Real runs on idle and separate machines

One run each. A 10 s pause of 40 relays on shared cores of an idle 32-core machine, with 200 channels and 2,000 viewers:

| Commit | Relay cores | CPU before, 30 s after | Recovery |
|---|---|---|---|
| 34e2e62 | 12 | 52%, 100% | 6 s; 4 s after a 60 s pause |
| 34e2e62 | 5 | 86%, 100% | Never: 97% live, then 88% |
| b56a10d | 7 | 81%, 100% | 7 s |
| 0ca0b33, with shards | 12 | 72%, 68% | 4 s |
| 0ca0b33, with shards | 8 | 76%, 78% | 5 s |
| fdcc7c1, seeds 1 to 3, on another machine | 12 | 57 to 69%, 80 to 83% | 3, 2 and 2 s |

On 40 one-core machines, `machines-40.toml` as written saturated the relays' machines before its fault (tunnels and
steal time took three quarters of each core), so those runs say nothing of recovery: it never reached 99%. With 1,500
viewers and 100 channels, daf29d3 recovered in 3.6 s from a pause, 6.2 s from starvation, 9.1 s from a restart, 3.9 s
from a partition and at once from a region's power loss. Viewers and streamers exceeded the bound on work in each.

## Every outage and overload on real processes

`gust-lab run scenarios/resilience/NAME.toml --backend process --seed N`, seeds from 1, two to four scenarios at once on a
shared 32-vCPU VM. The simulated recovery is seed 1 at ea5d453. The goals are 5 s, 99.9%, 85%, 2 s and 1. The worst node is a
relay (R), viewer (V) or streamer (S).

| Scenario | Commit | Recovery, s | Simulated | Established live, % | Goodput, % | Revocation, s | Work over its bound | Passed |
|---|---|---|---|---|---|---|---|---|
| `starve` | 8447862 | 3.1, 2.1 | 2.5 |  |  |  | 1.03 V, 1.11 S | 0 of 2 |
| `starve` | c4d83d0 | 3.4, 2.3, 2.6 | 2.5 |  |  |  | 1.03 S, 0.99 R, 1.01 V | 1 of 3 |
| `restart` | 8447862 | 6.3, 4.6 | 3.2 |  |  |  | 1.14 V, 1.01 S | 0 of 2 |
| `restart` | c4d83d0 | 5.5, 4.6, 4.8 | 3.2 |  |  |  | 1.16 V, 1.00 V, 1.15 V | 1 of 3 |
| `partition` | 8447862 | 2.8, 2.0 | 1.7 |  |  |  | 0.99 S, 1.10 R | 1 of 2 |
| `partition` | c4d83d0 | 2.2, 1.9, 1.9 | 1.7 |  |  |  | 0.86 V, 0.98 R, 1.04 R | 2 of 3 |
| `region-loss` | 8447862 | 0.0, 0.0 | 0.0 |  |  |  | 0.93 R, 1.31 R | 1 of 2 |
| `region-loss` | c4d83d0 | 0.0, 0.0, 0.0 | 0.0 |  |  |  | 0.82 S, 1.26 R, 0.83 R | 2 of 3 |
| `viewers-over-cpu` | 8447862 | 2.2, 1.8 | 0.7 | 99.99, 99.99 | 96, 99 | 12.1, 0.4 | 1.18 V, 1.19 V | 0 of 2 |
| `viewers-over-cpu` | c4d83d0 | 2.2, 2.9, 2.1 | 0.7 | 99.58, 99.93, 99.26 | 92, 93, 95 | 11.3, 0.4, 0.4 | 1.54 V, 1.21 V, 1.83 V | 0 of 3 |
| `viewers-over-bandwidth` | 8447862 | 2.6, 2.9 | 2.0 | 99.97, 99.97 | 97, 96 | 0.1, 0.1 | 0.89 R, 0.87 R | 2 of 2 |
| `viewers-over-bandwidth` | c4d83d0 | 3.0, 2.6, 3.2 | 2.0 | 99.85, 99.97, 99.94 | 98, 95, 96 | 0.1, 0.1, 0.1 | 0.93 R, 0.87 R, 1.01 R | 1 of 3 |
| `channels-over-cpu` | 8447862 | 0.0, 0.0 | 0.0 | 99.97, 99.97 | 99, 98 | 0.1, 0.2 | 1.34 V, 1.25 V | 0 of 2 |
| `channels-over-cpu` | c4d83d0 | 0.0, 0.0, 0.0 | 0.0 | 99.98, 99.97, 99.96 | 99, 96, 99 | 0.2, 0.2, 0.1 | 1.27 V, 1.24 R, 1.34 V | 0 of 3 |
| `channels-over-bandwidth` | 8447862 | 0.0, 0.0 | 0.0 | 99.96, 99.96 | 97, 98 | 0.1, 0.1 | 0.93 S, 0.96 S | 2 of 2 |
| `channels-over-bandwidth` | c4d83d0 | 0.0, 0.0, 0.0 | 0.0 | 99.97, 99.93, 99.95 | 98, 94, 98 | 0.1, 0.1, 0.1 | 0.86 S, 0.85 V, 0.86 S | 3 of 3 |

Three more restarts, on 8447862 with a [handshake class](server-scheduling.md) that was then removed, took 4.3, 4.5 and 4.6 s.
Four runs at ea5d453 were void, with the load generator 510 to 725 ms late. Each also reported P5a, which no valid run did.

All 40 relays paused, with 200 channels and 2,000 viewers on 12 shared cores:

| Pause | Commit | CPU before, 30 s after | Recovery |
|---|---|---|---|
| 10 s | ea5d453 | 73%, 78% | 2 s |
| 10 s | 8447862 | 74%, 74% | 3 s |
| 60 s | 8447862 | 66%, 96% | 4 s |

All are seed 1. The last run filled the 40 GB of free disk, so the series was stopped, during a run of seed 2 at 92% CPU.
These runs do not check that the backlog is saved.

**Open.**

- The bound on work is exceeded, as the table shows. At 8447862 one relay also checked 1.31 times its allowed signatures after the region returned.
- A [joiner without a connection](server-scheduling.md) learns of a revocation only after a CPU overload.
- Thirty relays of 20 Mbit/s with streams of 4 Mbit/s, overloaded by viewers (simulated, 8447862, three seeds): established
  viewers were live 98.7, 95.0 and 96.5% of the time, and recovery took 4.3 s, 5.0 s and longer than the run.
