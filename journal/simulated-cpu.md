# CPU as a queue in the simulator

**Problem.** On real processes 0.4.0 never recovered from a 10 s pause of all relays, while the simulator had it live again after 12 s. The simulator charged CPU time only against what a host sent next. A relay that was behind still read every message on time, so its timers never fired with the answers unread, and nothing fed back.

## The model

Input now waits in socket buffers while the processor is behind, a full buffer stops its sender, and timers run late. A host that is behind takes turns with the server's own `CpuScheduler` and `InputQueue`. A host that keeps up skips all of that.

| Choice | Alternative | Why |
|---|---|---|
| Count signature checks where they happen | A table of checks per message type | The table was an upper bound, and went stale with each change of the product |
| A table per host of the records that it has verified, cleared for those in each received message | Forgetting everything after each input, which we tried first | That charged for stored headers that a relay verifies again for free: 2.5 checks per message in the collapse, against 0.3 to 0.8 on processes |
| On processes, a relay with under one core sleeps in proportion to its CPU time | cgroups; `SIGSTOP` on a duty cycle (neither built) | The first needs root. With the second, stopped time looks idle to the relay, so its load reads low |

## Calibration

Real: 0.4.0's product code, 40 relays on 12 cores of a shared 32-vCPU VM, 40 channels and 500 viewers, with counters in a scratch build. Totals over 5 s:

| | Signature checks | Messages received | Write calls | CPU, s |
|---|---|---|---|---|
| Healthy, real | 8,822 | 56,735 | 88,501 | 9.5 (busy VM; about 6.6 on an idle one) |
| Healthy, simulated | 8,715 | 56,075 | 89,209 | 3.9 with the old costs, 5.9 with the new |
| Collapsed, real | 941,000 | 1,241,000 | 248,000 | 59.3 |
| Collapsed, simulated with the old costs | 751,000 | 889,000 | 209,000 | 59.6 |

The counts agree within 2% in health. Of the old costs, a signature was too dear (48 µs, now 35), and a write too cheap (12 µs, now 25). Wakeups (25 µs) and fsyncs (400 µs) were missing. With 200 channels and 2,000 viewers the new costs give 36% of 12 cores, where an idle VM measured 41%. The costs were fitted by hand to these three points, so they are one VM's and not unique. On a VM whose cores are all busy, a healthy relay costs up to twice as much.

## Does it reproduce the collapse?

The product code of cf5a3b9 under the new simulator, with 0.4.0's server loop in place of the scheduler. One run each.

| Scenario | Real | Simulated |
|---|---|---|
| `outage.toml`: 40 relays of 0.3 cores, 2,000 viewers | No recovery; CPU full | No recovery; CPU full, nobody live 20 s later |
| The same with 40 channels and 500 viewers, on 12 shared cores when real | 37 to 43% live after 20 s | CPU full for 12 s, then recovery. With 48 µs a signature, 28 s |
| `resilience/pause`, `pause-busy`, `starve`, `partition` | Not run | No recovery |
| `resilience/restart`, `region-loss` | Not run | 8.4 s, 0 s |

The second row is a miss: close to the tipping point the simulator is too kind.

Our first result was partly false. A turn that a pause had deferred was dropped, so some relays never read again, and the collapsed network used only 80% of its CPU. The table is from after that fix.

## The two backends on the new product

`recovery_s` of `scenarios/resilience/` at 0ca0b33, with wide storage. The real runs shared the VM with builds. Four more were void, with the load generator 116 to 1,180 ms late: one restart recovered in 7.1 s, and the three at a load average of 127 not at all.

| Scenario | Real processes | Simulated |
|---|---|---|
| `pause` | 3.5, 4.0 | 3.6 |
| `starve` | 4.0, 4.6 | 3.3 |
| `restart` | 6.7 | 3.7 |
| `partition` | 3.6 | 3.1 |
| `region-loss` | 0 | 0 |
| `pause-busy` | Never: only 74 to 91% were live before the pause | 5.0 |

Five of six agree within a factor of two. `pause-busy` does not: a load that takes 67% of the simulated CPU exceeded the real one on that VM. The simulator tends to be the kinder, most of all for a restart. It does not model starting a process or reading a disk's index, which may be why.

## Wide storage

Shards hold encoded parts, so the first version ran real Ed25519 in the simulator. Nodes then shared each verification result and paid for almost no check. An elided signature now names its signer and record, which survives encoding. The cost of erasure coding is an estimate, not calibrated.

## The bound on work

The design bounds a node by its healthy rate, so the checker measures that rate, and the cost of a join, in the same run before its first fault. Fixed numbers would have gone stale with the product. The product's retry counter cannot exceed its token bucket, so a check of it could not fail: the checker counts dials instead, against each role's declared budget. We first allowed every role one dial a second, which a streamer that must walk its known relays in a partition cannot meet. Storage and fork traffic counts only in seconds in which a relay's CPU is full, since the design grants it spare capacity.
