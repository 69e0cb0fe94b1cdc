# A standby's headers

**Problem.** A standby announced every part, so a viewer cost ten writes a second, five of them without media. Those headers
are how a viewer notices a withheld part: thinning them at the relay made p99 worse on 13 of 20 seeds ([relay-cost.md](relay-cost.md)).

**Choice (17889b1, 7948b89).** The viewer decides. The stream's pace says when a part is due. After 2 s of a punctual source it asks
for one header a segment, and asks for all again one round trip before it would hedge. A standby too far away for that is never thinned.

## Gain

Real processes on an otherwise idle 32-vCPU AMD EPYC VM; one scratch build with a switch; CPU-s/GB.

| | Every header | Thinned |
|---|---|---|
| `gust-lab bench --duration 15s`, alternating | 3.72, 3.41, 3.61 | 3.41, 3.31, 3.29 |
| `gust-all-connections`, one run | 1.31 | 0.81 |
| `gust-browser`, one run | 1.20 | 0.90 |
| `nginx` in the same invocation | 2.51 | 2.41 |

The `compare` runs used `--seconds 6`. Three later runs with the default window did not repeat that gain ([baseline.md](baseline.md)).

**Loopback shows the best case.** In the simulated five-region networks below, modelled relay CPU fell by about 1% at most.

## Cost in failover

Simulated, `gust-lab explore --baseline` against ea5d453 on unseen seeds. Each cell counts the seeds that were better and worse by over 5%.

| Kind, count, first seed | p99 | Worst cohort | Worst second |
|---|---|---|---|
| `busiest`, 24, 910000 | 5, 3 | 6, 7 | **2, 10** |
| `busiest`, 48, 920000 | 12, 4 | 15, 9 | 14, 11 |
| `faults`, 100, 910000 | 24, 19 | 26, 24 | 10, 11 |
| `diverse`, 20, 910000 | 3, 3 | 3, 6 | 2, 3 |

The first row's worst second looked like a loss, so we ran the second row, which did not repeat it. Together they are 16 against 21,
which neither shows nor excludes a small loss. Six seeds had a timeliness violation, against five. The extra one, `busiest` 920012, has a
live share of 99.86% and was not diagnosed. A deterministic test checks that a withheld part arrives as early as with every header.
