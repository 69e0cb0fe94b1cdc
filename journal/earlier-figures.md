# Figures of earlier builds

[docs/performance.md](../docs/performance.md) holds the current figures. These were measured with 0.5.0 and later builds before 0.6.0, and not again in the same way. They use
that page's conventions, with 200 ms parts on a shared 32-vCPU virtual machine.

## Outages and overload

Real, with 0.5.0, three runs of `gust-lab run scenarios/resilience/NAME.toml --backend process --output DIR`. Recovery
lasts from the end of the fault until 99% of viewers are live and stay so. Overloads are three times the capacity.

| | Recovery, s | Established viewer time live, % | Goodput, % | Revocation, s | Worst node's work over its bound |
|---|---|---|---|---|---|
| Goal | 5 | 99.9 | 85 | 2 | 1 |
| `starve` | 2.3-3.4 | | | | 0.99-**1.03** |
| `restart` | 4.6-**5.5** | | | | 1.00-**1.16** |
| `partition` | 1.9-2.2 | | | | 0.86-**1.04** |
| `region-loss` | 0 | | | | 0.82-**1.26** |
| `viewers-over-cpu` | 2.1-2.9 | **99.26**-99.93 | 92-95 | 0.4-**11.3** | **1.21-1.83** |
| `viewers-over-bandwidth` | 2.6-3.2 | **99.85**-99.97 | 95-98 | 0.1 | 0.87-**1.01** |
| `channels-over-cpu` | 0 | 99.96-99.98 | 96-99 | 0.1-0.2 | **1.24-1.34** |
| `channels-over-bandwidth` | 0 | 99.93-99.97 | 94-98 | 0.1 | 0.85-0.86 |

With 2,000 viewers and 40 relays at about 70% of 12 cores, recovery from a pause of every relay takes 3 to 4 s
after 10 s (six runs; in one, 5% of the viewers stalled again 38 s later) and 4 s after 60 s (one run). In one [audit](../docs/audit.md) on 40 separate machines, it took
3.5 s after a pause and **6.1** s after a restart.

## Timing promises that are missed

Simulated at 590717c: `gust-lab run scenarios/NAME.toml --backend simulator --seed SEED --output DIR`. The goals are those above.

| Scenario | Seeds | Result |
|---|---|---|
| `known-issues/small-relays` | 1-12 | Established viewers live **96.4%** on average, at worst **93.5%**. Recovery in up to **9** s |
| `known-issues/reduced-bandwidth` | 1-2 | Live **55-57%**. Save p99 up to **14** s |
| `known-issues/long-round-trips`, first 36 s | 1-5 | Live **99.2-99.8%**, with outages of up to 4.4 s |
| `known-issues/one-way-partition` | 1-3 | Live **99.4-99.5%**, with outages of up to 3.8 s |
| `resilience/viewers-over-bandwidth` | 1-8 | Established viewers live **99.87**-99.99% |
| `resilience/starve` | 1-4 | Work **1.16-1.35** times the bound |

The lab's `viewer_paths` scenarios miss the live share on 4 of 250 seeds with slow links, and on 5 of 150 with lossy paths.
So do 25 of 600 random scenarios (`gust-lab explore --all-properties --first-seed 510000 --count 600`), with outages of up to 6.7 s. In 6 the streamer's
traffic grows 1.5 to 2.5 times, and in 14 up to 7% of the viewers have no honest relay for 10 s. On real processes, three runs with slow
links were **99.5**-100% live.

## Raids

| | Relays; peak viewers | Latency p99 | Worst cohort p99 | Join p99 | Live share |
|---|---|---|---|---|---|
| `machines-1000` at a tenth, real, 100 one-core machines, one run | 40; 3,900 | 1,237 ms | 1,434 ms | 1,253 ms | 99.996% |
| `machines-1000`, simulated, one run | 400; 39,000 | 1,401 ms | 1,556 ms | 975 ms | 99.998% |
| `machines-1000` at half, simulated, one run | 200; 19,500 | 3,129 ms | 3,293 ms | 1,024 ms | **99.44%** |

`machines-1000` has 2 KB parts of 1 s. The slowest of 5,000 real joins through one link takes 0.4 to 2.3 s (`cargo bench -p gust --bench link_raid`).

The whole of `gusthaven-600` kept every property on one simulated seed, in a later build: 99.999% live, a worst cohort p99 of 958 ms and an overhead of 1.12.
Its join p99 was **1,819 ms**, before the first relay served a join.

## A small network

Real, on an idle 32-core AMD EPYC: three alternating runs of `gust-lab bench`, with 10 relays, 30 channels and 2,000 verifying viewers.

| | Latency p99, ms | Join p99, ms | Last part to saved p99, ms | Relay CPU-s/GB with storage and swarm; the goal is 1.9 |
|---|---|---|---|---|
| 0.5.0 | 215-219 | 18-23 | 12-16 | **3.10-3.36** |
| 2699a12, before 5733399f | 215-217 | 19-23 | 14-18 | **3.15-3.39** |

## Storage and catch-up

| Real, with 0.5.0 | Result | `cargo bench -p gust --bench` |
|---|---|---|
| Last signed part to saved, p99 | 9 ms | `storage -- save` |
| Start with 180,000 segments, warm cache | 111-156 ms, 52 MB | `storage -- index` |
| `gust fetch` of 1 GB | 740-860 MB/s | `storage -- fetch` |
| Emptied relay on one core, records of 30,000 channels | Ready in 3.0-3.8 s, or 5.3-5.5 s if all are compromised (d15174a) | `catch_up` |

## The player

Real, with 0.5.0, in headless Chromium: `npm --prefix web run bench-renditions`, with a 6 Mbit/s channel in three renditions.

| | Result | Goal |
|---|---|---|
| Cold join at 1.5 Mbit/s | 2.5-**3.3** s | 3 s |
| Longest freeze after a drop from 20 to 1.5 Mbit/s | 0.21-0.62 s in nine runs, **1.15** s in one | 1 s |
| Full quality after the link returns | 5.4-8.8 s | 10 s |

## One relay

With 0.5.0, a relay took 3,300 to 3,800 cold joins per CPU-second (`gust-lab compare`).

## The target

Before 12aff010, `gusthaven` failed seed 303 by two of its 2 million sessions: a join took 10.4 s, and a rewind waited 13.5 s.
