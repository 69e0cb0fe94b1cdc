# Long parts while the homes lack CPU time

**Problem.** With 50 ms parts, relays that are short of CPU did worse than with 200 ms. `pause-busy` never recovered, and the joins of `cold-start` took 16 s.
[Coalescing](coalescing.md) did not help: it saves only the writes to viewers, and only on a relay with 16 of them.

By the simulator's [costs](simulated-cpu.md), each further part costs each relay that carries it 35 µs for the signature, 25 for a wakeup, 12 to read and handle it, and 26 for
each write to a child, a viewer or the publisher. No one item dominates. The cost model was not changed.

## Options

| Option | Finding | Decision |
|---|---|---|
| Check one signature for a run of chained parts | Saves under a third. A relay would also forward signatures that it has not checked, and a forged one gets the forwarder banned | Not built |
| Coalesce the writes between relays | Saves wakeups and writes, but no signature, and each tier would add its own wait | Not built |
| Let the fragmenter cut longer fragments | Each source of input would need it, the lab's too | Not built |
| **The publisher joins chunks into one part** | Every cost falls at once, on every relay and viewer and on disk. Readers already take fragments across and within parts | **Chosen** |

A home asks for long parts from 56% utilization, for 10 s and until it is below 25%. Three must ask, so two colluders cannot add the delay. The publisher also joins in an outage and for 10 s after it:
nobody is live then, and the backlog costs a quarter of the signatures. A source whose chunks are already 160 ms apart is not delayed.

The first version joined a backlog up to the size of a part, which for a slow stream is seconds of media. A test on real processes caught it, and a joined part now spans at most 200 ms.
The results below are from before that limit.

The checker had taken every offer that begins no part for unsigned. It now accepts one that the preceding part has the bytes for, and times it from its own capture.

## Results

Simulated, with the line `part_ms = 200` removed from each scenario and with it. Seed 111, which was not used for tuning.

| | Recovery, s: default; 200 ms | Join p99, ms | Established viewers live, % | Work over its bound |
|---|---|---|---|---|
| `pause-busy` | 3.0; 3.7 | 897; 926 | 100.00; 100.00 | 1.08; 1.30 |
| `cold-start` | 0.0; 0.0 | 1,712; 1,393 | 100.00; 100.00 | 1.16; 1.18 |
| `pause` | 2.6; 2.5 | 733; 631 | 100.00; 100.00 | 1.17; 0.90 |
| `starve` | 2.9; 4.6 | 15,532; 15,335 | 66.65; 67.00 | 1.16; 1.67 |
| `restart` | 4.5; 4.8 | 322; 322 | 100.00; 100.00 | 1.23; 1.23 |
| `partition` | 1.6; 1.7 | 1,622; 1,647 | 100.00; 100.00 | 1.22; 1.16 |
| `viewers-over-cpu` | 1.9; 2.4 | Infinite; Infinite | 99.99; 99.90 | 0.81; 0.96 |
| `channels-over-cpu` | 0.0; 0.0 | 483; 1,016 | 99.98; 99.98 | 1.26; 1.28 |

Goodput in the two overloads is 101 and 89% by default, against 100 and 88%, at the same peaks. In `starve` the figures for joins and live time include the starvation itself.
In `pause-busy` one segment was saved after 12 s. That also happens at 200 ms, on one of three seeds before this change. The two triggers were not measured apart.

`outage-small` without its exemption starves relays to a fiftieth of a core. Its live share was 98.8 to 99.8% on six seeds, and is now 99.8 to 100% on twelve, of which two still miss 99.9%.
With 200 ms parts it is 100%. Those two are the reaction time: the utilization is smoothed over 0.6 s. Asking with the next part instead of at the next review, up to 500 ms later, took the worst seed from 99.26 to 99.82%.

## Limits

- Only homes ask. A busy relay far from them coalesces its writes, and still checks 20 signatures a second for each channel.
- Load is shed as delay: a network that stays between 25 and 56% once it has been busy keeps its 200 ms parts.
- Not measured on real processes under CPU limits.
