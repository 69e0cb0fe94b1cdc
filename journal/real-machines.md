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

## 1,000 machines, a raid of 150,000: void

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

The simulator charges far less for a packet than these machines do, so it cannot show this. A raid of 150,000 real viewers remains undemonstrated, and the run was not repeated after later changes.
