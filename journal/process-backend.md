# Faults on real processes without root

## Problem

Scenarios need wide-area links, partitions and power loss on real relays, on any Linux machine, and the same harness must run on 1,000 hosts.

## Options

Only the chosen option of each row was built.

| Need | Rejected | Chosen |
|---|---|---|
| Links | `netem` in network namespaces needs root. One central proxy would carry every byte, and does not spread over hosts | Delay the byte stream below TLS at the end that dials, with the simulator's topology |
| Power loss | A device-mapper target needs root. Buffering writes in the relay would change what a plain kill loses | An undo journal beside the real files, applied by the supervisor after `SIGKILL` |
| Events on many hosts | Hosts that each follow the file cannot resolve `busiest`, `holders` or `when` | One director, and one protocol for one machine and for many |

## What went wrong

On a 32-core machine that was shared with builds and simulations, `raid` got about 7 to 8 cores, and all four complete runs were void: the load generator was 1.1 to 3.0 s late at p99. In a profile of `forks`, about two thirds of the time was in the kernel, mostly waking threads. The runs moved to separate machines.

The void runs still showed that overload amplified itself. Relays sent 3 to 5 Gbit/s while viewers played under 0.7, and went on sending as much after the last viewer had left. [real-machines.md](real-machines.md) has the same pattern at a larger scale.

## Agreement with the simulator

`raid`, at 547d7f2, one run each. The processes ran on 61 two-core virtual machines with emulated links.

| | Real processes | Simulated |
|---|---|---|
| Latency p50, p99 | 356, 676 ms | 362, 807 ms |
| Worst cohort p99 | 1,090 ms | 1,180 ms |
| Join p99 | 1,409 ms | 1,303 ms |
| Overhead | 1.082 | 1.084 |
| Revocation, proof | 659, 145 ms | 635, 136 ms |

The largest difference is 19%. The two backends share the topology and assume the same TCP behaviour, so this checks the simulator's model of the server, and not its model of the network. [real-machines.md](real-machines.md) compares it with the kernel's TCP.

## Failures found

| Scenario | Failure on processes | Cause |
|---|---|---|
| `smoke` | The streamer's traffic grew 1.83 times | Homes that restarted in mid-raid asked the streamer for the parts they had missed |
| `leak-partition` | Four segments were saved after more than 10 s | They were signed between the heal and the reconnection, and queued behind 20 s of backlog |
| `churn` | An outage of 6.2 s, with viewer and streamer on the same side of a partition | Relays searched too slowly for substitute homes |
| `unequal` | The streamer's traffic grew 2.23 times, and the live share was 99.76% | The streamer kept uploading to homes whose own links were slow |

Each passed, unchanged, after fixes to the product.

## Second pass

All eight scenarios passed on processes at 547d7f2. At 4cd793d, run once each on 21 to 54 three-core machines, `raid` gave a p99 of 692 ms against 819 ms simulated. Six passed and two failed:

- `eclipse`: two viewers were not live for 7.2 and 8.6 s, from just after the eclipse began, and the live share was 99.88%. They and a third viewer recovered through the same relay within 2 s of each other. The cause is unknown: that relay or its machine may have stalled, or the viewer's new limit on redials may have delayed them. The simulator passes seeds 1 to 24.
- `churn`: 16 viewers breached P5a for 4 to 23 ms, all 20 ms after the scheduled end of their pause. The likely cause is the harness: its allowance of 20 ms for resuming a viewer ignores the delay and clock difference between hosts.

## Three faults of the harness

| Fault | Cause | Fix |
|---|---|---|
| A relay that lost power closed its connections, so peers failed over at once. `raid` had a p99 of 635 ms against 819 ms simulated | The kernel closes the sockets of a killed process, and the emulated link passed that on | Stop the process, and kill it only when the power returns |
| `churn` breached P5a by 4 to 23 ms after a pause | The coordinator's message ended the pause, but the viewer's records carry its own host's time. On 99 such hosts, clocks were 15 ms behind to 25 ms ahead of the coordinator's | The load host ends the pause on its own clock. The checker and its 20 ms are unchanged |
| `control-spread` was void on one machine, with the generator 1.4 and 2.3 s late | Each emulated link between relays bound a port of its own. At 70,000 sockets, the kernel's search for a free port took over 40% of the samples | One listener for each relay. The scenario then passed, 13 ms late |

Holding copies of a killed relay's sockets in the supervisor was rejected, because `pidfd_getfd` needs a permission that containers often deny. Adding the clock uncertainty to the checker's allowance was rejected, because it would hide 100 ms of stale video.

A stopped process is not quite a dead machine: its kernel acknowledges packets until the buffers fill, and at the restart peers see the close at once instead of at their next packet.

At 39745b7, one `storage-loss` run on separate machines failed because the next scenario's relay hosts were started on the same coordinator port, and replaced its relays at 72 s. The coordinator accepts a second host for a relay, since that is how a host rejoins after a silent loss. Give each run its own port.

## Third pass

Real processes at 1a52ad1, one run each, with emulated links on 100 two-core machines: 40 for relays, 59 for load and a coordinator. Two to five scenarios ran at once, and `raid` beside `smoke` alone. Times are in milliseconds.

| Scenario | Verdict | Latency p50; p99 | Worst cohort p99 | Join p99 | Live share | Overhead | Revocation; proof | Generator lateness p99 |
|---|---|---|---|---|---|---|---|---|
| `raid`, simulated | Passed | 360; 745 | 1,040 | 1,196 | 100.000% | 1.084 | 635; 137 | n/a |
| `raid` | Passed | 360; 786 | 1,044 | 1,229 | 100.000% | 1.113 | 655; 146 | 5 |
| `smoke` | Passed | 375; 2,654 | 2,769 | 836 | 100.000% | 1.781 | 291; 116 | 8 |
| `control-links` | Passed | 1,188; 1,311 | 1,335 | 987 | 99.968% | 1.238 | 1,401; 4,850 | 7 |
| `control-spread` | Passed | 356; 569 | 606 | 1,303 | 100.000% | 1.074 | 510; 301 | 6 |
| `eclipse` | Passed | 328; 762 | 1,843 | 1,573 | 100.000% | 1.308 | n/a; n/a | 7 |
| `storage-loss` | Passed | 342; 1,057 | 1,376 | 1,876 | 100.000% | 1.253 | n/a; n/a | 6 |
| `churn` | Passed | 365; 1,524 | 1,712 | 1,606 | 99.970% | 1.614 | n/a; n/a | 4 |
| `forks` | Passed | 346; 1,090 | 1,688 | 1,556 | 100.000% | 2.509 | 520; 412 | 4 |
| `leak-partition` | Passed | 334; 1,556 | Infinite | 1,606 | 99.989% | 1.574 | 602; 107 | 4 |
| `raid-announced` | Passed | 360; 627 | 762 | 1,229 | 100.000% | 1.189 | n/a; n/a | 9 |
| `unequal` | Passed | 426; 1,622 | 2,228 | 1,278 | 100.000% | 1.252 | n/a; n/a | 4 |

A pass at e477e03 also ran on separate machines, but its reports were lost.

On one 32-core machine, shared with builds and simulations, each of these scenarios passed at some commit from 6ac7e67 to e477e03. None was run there at 1a52ad1. Two things went wrong on that machine:

- `raid` and `control-links` were each void three times, with the generator 117 to 1,188 ms late. In the void `raid` runs, delivery collapsed. When the machine was quieter, `raid` gave a p99 of 770 ms against 762 ms simulated (e477e03).
- **Open.** `churn` failed once at e477e03: one of 20 paused viewers reported `live` 23 ms after its pause ended, 3 ms beyond the allowance. The generator was 14 ms late at p99, so the harness probably woke it late. That is not proven, because the true time of the resume is not recorded. Recording it would settle the question.
