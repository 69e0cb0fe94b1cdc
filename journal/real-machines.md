# Runs on 241 and 1,000 machines

## Problem

The simulator and the emulated links rest on one model of TCP. These runs use separate virtual machines and the kernel's TCP, with round trips of 15 to 170 ms added by the network. That network has an MTU of 60,000 bytes, and carries each packet through a tunnel that uses the machine's own cores. Every figure is from a single run.

## 241 machines, full-size segments

`machines-250`: 140 relays (28 malicious) and 100 load hosts of three cores each, 250 KB segments, and a raid from 14,000 to 20,000 verifying viewers, which is about 46 Gbit/s. At the peak, eight relays really lost power for 8 s, a channel was forked and revoked, and one site was really partitioned. The partition is declared from the start of the command that made it to the end of the one that healed it.

| | Real, 97afd3b | Simulated, without the power loss and partition |
|---|---|---|
| Verdict | Failed: one outage of 6.6 s | Passed |
| Latency p50, p99 | 287, 1,139 ms | 305, 436 ms |
| Join p99 | 1,548 ms | 1,139 ms |
| Live share | 99.996% | 100% |
| Revocation, proof | 762, 369 ms | 514, 362 ms |
| Overhead | 1.171 | 1.062 |
| Saved but lost | 0 | 0 |

In seconds without a fault the real p99 was about 420 ms, within 4% of the simulator's. The outage was that of a viewer on the streamer's side of the partition, the fault that `churn` also found. After the heal, relay egress rose to 78 Gbit/s for about 4 s.

At 4cd793d, with that fault fixed, the same run passed: latency p50 283 ms and p99 494 ms, worst cohort p99 807 ms, join p99 1,163 ms, live share 99.992%, revocation 696 ms, proof 362 ms, overhead 1.127, and nothing saved was lost.

## 1,000 one-core machines, a raid of 150,000: void

`machines-1000`: 400 relays (80 malicious) and 599 load hosts of one core each, at f36079e. Segments were shrunk to 2 KB and offered whole, so every latency includes 1 s of capture.

The size came from a trial on 15 relays and 15 load hosts without added delay. With 320 viewers for each core, delivery held (live share 100%, join p99 668 ms) and the cores stayed at least 23% idle, though the generator was 123 ms late at p99. The guess that this would scale, with 265 viewers for each load host, was wrong.

| | Real | Simulated |
|---|---|---|
| Verdict | Void: the generator was 811 ms late at p99 | Passed |
| Viewers at the peak | 159,012 | 159,000 |
| Latency p99 | About 1,210 ms before the raid; infinite overall | 1,319 ms |
| Live share | 12.6% | 99.994% |
| Revocation | Reached 9 of 400 relays | 362 ms |

Delivery degraded from the raid's first second, and collapsed beyond about 85,000 viewers. The two relays and one load host that were sampled had no idle time: on one relay, 50% was kernel time, 32% was taken by the hypervisor and 18% was user time. The network also reported tunnels that had stopped answering. Each machine talked to hundreds of peers, against 30 in the trial.

No viewer played a forged, altered or misordered part. But the run shows weaknesses that slow machines only exposed:

- Overload fed itself. The sampled load host opened 12,349 connections for about 265 viewers, where 2,100 were open in the trial. Each sampled relay dialled about 7,000 times. The network did not recover until the viewers left.
- The control overlay did not flood the revocation, although a relay had it after 5.3 s, and the fork was never proven.
- Nearly all of the audit's fetches timed out.
- In 699 cases a starved viewer process reported `live` for too long, by up to 1.5 s.

The simulator charges far less for a packet than these machines do, so it cannot show this.

## Sizing the second attempt

**What the network costs.** Measured on 100 two-core machines with UDP echoes at 4,000 packets a second, sent plus received. The figures leave out the echo program and the hypervisor's share.

| Traffic | CPU for each packet at each end |
|---|---|
| 5 peers, no added delay | 95 µs |
| 5 peers, added delay between sites | 99 µs |
| 99 peers, added delay between sites | 110 µs |

An idle machine with 99 tunnels used 2% of its two cores. That predicted 20% for a relay with 999; it was 16%.

**What the product sends.** Counted in the simulator at 9ae85c5, with 40 relays and a raid of 10,000. Nearly every message is one packet and one acknowledgement.

| | Messages |
|---|---|
| A viewer, each second | 3 parts, 3 standby headers, 0.43 witnessed heads, 0.3 pings and answers |
| A cold join | 6.1 connections, 9 subscriptions, 4.5 challenges, 4.2 proofs, 0.7 requests for relays |

- Offering segments whole had saved nothing. The publisher signs an empty part after 400 ms of silence, so it sent three parts a second either way. The scenario now has parts of 334 ms. That takes 666 ms off every latency and leaves P5 as much more slack, so its latencies cannot be compared with the first attempt's.
- Two bare acknowledgements preceded the first TLS flights. With `TCP_QUICKACK` off, a script with a join's pattern of writes took 8 segments instead of 11. The product now sets it.
- Not tried: sending the first challenge with the subscription, and a ping with the witnessed head.

**Trials at a tenth of the size.** Real processes: 40 relays and 59 load hosts of two cores, with added delay. CPU is the share of both cores in the raid's busiest 4 s, as the mean and the maximum over machines.

| Commit | Raid | Relay CPU | Load host CPU | Generator lateness p99 | Latency p99 | Join p99 | Verdict |
|---|---|---|---|---|---|---|---|
| Soon after a8043b2 | 15,000 | 42%, 58% | 39%, 64% | 8 ms | 545 ms | 954 ms | Passed |
| The same | 30,000 | 63%, 80% | 59%, 78% | 52 ms | 586 ms | 971 ms | Passed |
| 39745b7 | 15,000 | 43%, 70% | 36%, 56% | 9 ms | 565 ms | 889 ms | Passed |
| eb3cf53 | 30,000 | 65%, 88% | 59%, 76% | 47 ms | 618 ms | 905 ms | Passed |

The first row has the full run's viewers per machine, so twice that load still passes. A connection's handshake and first requests cost a relay's machine about 2.4 ms (calculated from the first row), most of it outside the relay process.

The third trial found a fault. Relays shed load as a share of their capacity, which on a 2 KB/s channel was the whole audience in one second. Single relays received up to 650 handshakes a second, and viewers kept moving for 20 s. Shedding is now a share of the egress, in batches of at most 40 viewers (eb3cf53).

## 1,000 two-core machines: delivery held, but the run is void

`machines-1000` at eb3cf53, run once: 400 relays (80 malicious), 599 load hosts, 2 KB segments, a raid of 150,000 cold viewers in 10 s, a fork and a revocation. Round trips between sites were 80 to 170 ms as in the scenario. Inside a site they were about 2 ms, not 15 to 25.

At this size the network opens a tunnel between two machines on first use, which can take seconds, and closes it when idle. One UDP echo every 12 s between each relay and every other machine kept the tunnels open, from four minutes before the load.

| | Real | Simulated |
|---|---|---|
| Verdict | Void: 6 of 599 load hosts did not finish uploading their records | Passed |
| Viewers at the peak | 158,285 on record | 159,000 |
| Latency p50, p99 | 434, 610 ms | 461, 590 ms |
| Worst cohort p99 | 713 ms | 655 ms |
| Join p99 | 999 ms | 872 ms |
| Live share | 99.974% | 100% |
| Revocation, proof | 395, 373 ms | 362, 362 ms |
| Save p99 | 639 ms | 512 ms |
| Overhead (headers outweigh such small parts) | 2.535 | 2.501 |
| Streamer growth | 1.310 | 1.275 |
| Generator lateness p99 | 7 ms | |
| Violations | 52 of P5b, 22 of P8 | None |

No other property was violated, in 15.3 million plays of 160,592 sessions. In the raid's busiest 4 s, relays' machines were 53% busy on average and at most 92%, and load hosts 45% and 87%.

**The network was not whole.** On 22 machines, some tunnels never opened. This began before any relay had started. During the run 1.5% of all echoes were lost, and five load hosts lost 26 to 52% of theirs. The six load hosts that did not finish were those to which the coordinator's tunnel had stopped answering.

The report names 30 of the affected viewers. Of those, 27 ran on those five hosts. The other three were given only honest relays that were among the 22 machines. So the violations are probably viewers with no honest path in fact, which the checker cannot know. That is not proven: the report lists only the earliest and worst cases, and the history was not kept.

The run was not repeated. A next attempt should replace the machines whose tunnels stay closed before it starts the load, and keep `history.bin`.

The committed `machines-1000.toml` has its original `part_ms = 1000` again, because 334 ms parts give P5 more slack. The two-core runs above used 334.

## Sizing the third attempt

Real processes on one-core machines, with link bootstrap and round trips of 80 to 170 ms between sites. One run each.

| Commit | Relays, load hosts | Raiders for each relay | Relay CPU at the peak | Generator lateness p99 | Latency p99 | Join p99 | Verdict |
|---|---|---|---|---|---|---|---|
| 6721160 | 20, 29 | 125 | 25 to 94%, typically 45% | | 1,335 ms | 1,417 ms | Passed |
| 6721160 | 20, 29 | 250 | 52 to 100% | 221 ms | | | Void, with 99.69% live |
| ea5d453 | 40, 59 | 75 | 34% on average, at most 88% | 6 ms | 1,237 ms | 1,253 ms | Passed |

A relay's 999 tunnels take about a third of one core, which no trial includes. The scenario therefore has 75 raiders for each relay, a raid of 30,000 in place of 150,000. It gained a fault at the peak: the raided channel's two busiest relays pause, and 20 lose power. The revocation moved from 4 s to 11 s after the fork, because the deadline for branches to meet could not be missed before.

One set of 1,000 machines was started and then lost to an interruption before any load ran. That cost 234 core-hours, of which the start alone took 162. The procedure was then made one unattended sequence, and the third row above is its rehearsal. It starts 32 spare relay machines, sends a datagram over every link each 15 s, and leaves out machines until no link is silent, since replacing them takes minutes.

## The third attempt: no result

When the rehearsed procedure was ready, 1,000 machines were refused: at most 500 were available. The scenario was halved (200 relays, 299 load hosts, a raid of 15,000) and tried at fd39141 on 500 one-core machines.

The link check found no silent link, and 498 of the 499 hosts joined the coordinator. One load host did not, and the coordinator waits for all, so no load ran in the four minutes allowed. That machine kept reporting whole links and an idle CPU. Its log was not collected, so the cause is unknown. The fault was the procedure's: it started each host once, and released the machines unattended. A next attempt should restart a host that exits before the run starts, and collect its log.

Simulated at the same commit, one run each:

| | `machines-1000` | Halved |
|---|---|---|
| Verdict | Passed | Failed: live share, and streamer growth of 1.54 |
| Latency p99, with 1 s parts | 1,401 ms | 3,129 ms |
| Join p99 | 975 ms | 1,024 ms |
| Live share | 99.998% | 99.444% |
| Revocation, proof | 362, 143 ms | 261, 362 ms |

In the halved run, the median viewer's latency rose by 1.8 s for one second when the relays failed at the peak. So the whole raided channel waited, probably for a failover at its homes. That was not traced.

## 100 machines with ordinary packets

**Question.** Every earlier run had packets of 60,000 bytes, so that slow start carried a whole backlog at once, and emulated links cannot lose unsynced writes for real. With packets of 1,500 bytes
and 50 ms parts, does the kernel's TCP give the join and failover times that the simulator predicts, and is every saved segment fetched after a fifth of the relays lose power at a raid's peak?
`machines-100` asks it of 60 relays and 40 load hosts with two cores each. The audience is sized for packets that cost 100 µs each.

**It does.** Real, at 960afbbd, one run, with 250 KB segments, 12 colluders, and 12 relays without power for 8 s at the raid's peak. It passed. The simulated run has the same seed, but draws other victims.

| ms | Real: half, 90%, 99%, last | Simulated |
|---|---|---|
| Part, capture to verified | 146, 219, 426, 2,802 | 142, 218, 309, 2,638 |
| The slowest part of a session | 524, 1,073, 1,573, 2,802 | 463, 1,028, 1,614, 2,638 |
| Join | 397, 565, 946, 1,221 | 367, 514, 913, 1,556 |
| Save | 279, 389, 754, 1,982 | 295, 395, 717, 1,925 |
| Cold fetch | 494, 922, 1,516, 2,056 | 481, 909, 1,483, 3,310 |
| Spread of a revocation | 147, 186, 586, 803 | 99, 135, 242, 365 |
| Worst cohort p99 | 557 | 446 |
| CPU in a relay's busiest second | 179, 252, 344, 344 | 75, 113, 142, 142 |

Joins, saves and each session's worst delay, which is its failover, agree within 14%. The p99 of parts is 38% later than predicted, and was not traced. A relay's CPU time is 2.4 times the model's.
At the peak the median relay machine spent 5% in programs and 19% in the kernel, lost 10% to the hypervisor and was 62% idle; the busiest was 34% idle. None waited for its disk. Processors differ by up to a factor of two between machines.

**Every relay without power.** A second run, with seed 2, cut all 60 at 53 s for 6 s, with their unsynced writes lost. All 300 audited segments were fetched afterwards, each within 2.2 s.
Viewers needed **6.8 s** to recover, against a goal of 5, and the run fails its live share with 99.879%.

The machines cost 19 core-hours.
