# Baseline

The tag `baseline` is commit `b2e856087ca3f4f6b0e0981cb76601c4a581f318`. There, live MPEG-TS from
ffmpeg crosses a running cluster and a key rotation byte for byte and decodes to all 360 frames
(`live_mpeg_ts_crosses_a_key_rotation_unchanged_and_decodes`). It already has the final
architecture, so later commits differ mostly under faults, which this benchmark has none of.

`gust-lab bench`, each commit with its own build: real processes on loopback, 10 relays, 30 Zipf
channels at 2 Mbit/s, 2,000 verifying viewers. Three alternating runs on an otherwise idle 32-vCPU
AMD EPYC VM. A part is 200 ms long, which is the floor of the latency.

| Figure | `baseline` | `dc8d63d` |
|---|---|---|
| Capture to verified, p50 (ms) | 204.8, 204.8, 204.8 | 204.8, 204.8, 204.8 |
| Capture to verified, p99 (ms) | 214.0, 213.0, 214.0 | 213.0, 213.0, 214.0 |
| Join, p99 (ms) | 11.4, 11.5, 11.7 | 14.0, 12.7, 13.0 |
| Last offered media to saved, p99 (ms) | 405.5, 405.5, 405.5 | 405.5, 405.5, 407.6 |
| Relay CPU-seconds per GB | 3.46, 3.24, 3.23 | 3.19, 3.16, 3.20 |

Relay CPU fell by 1.5% and joins became 1.5 ms slower; neither was isolated.

The CPU figure is over twice that of `gust-lab compare`. Here each relay has only 200 viewers, and
the figure includes five stored copies, swarm links and the lab's recording. How it divides among
those has not been profiled.

## 0.2.0 against the baseline

Real processes, 5ba6dc9 alternating with the baseline on an otherwise idle 32-vCPU VM, `gust-lab bench`:

| | Baseline | 5ba6dc9 |
|---|---|---|
| Relay CPU-s/GB | 3.59, 3.24, 3.22 | 3.56, 3.53, 3.57 |
| Latency p99, ms | 214, 214, 214 | 213, 212, 214 |
| Join p99, ms | 14.0, 12.5, 13.8 | 13.7, 12.7, 12.8 |
| Save p99, ms | 406, 408, 406 | 11.5, 10.3, 11.1 |

The median CPU cost is 10% higher. That lies inside the baseline's range, but 0.1.0 was below it, so it
is probably a regression. A later profile, on a busy machine, showed no new hot function, but 27% more
write calls and 10% more voluntary context switches. Their number matches the checkpoints that viewers show. The save time fell only because the benchmark now ends its streams.

## 0.5.0 against the baseline and 0.4.0

Real processes, three alternating runs of `gust-lab bench` on an otherwise idle 32-vCPU AMD EPYC VM, each commit with its own lab:

| | Baseline | 0.4.0 (cf5a3b9) | 1564b0c |
|---|---|---|---|
| Relay CPU-s/GB | 3.26, 3.36, 3.38 | 3.48, 3.39, 3.38 | 2.91, 2.88, 2.87 |
| Latency p50, ms | 205, 205, 205 | 205, 205, 205 | 205, 205, 205 |
| Latency p99, ms | 214, 214, 214 | 213, 212, 213 | 215, 215, 215 |
| Join p99, ms | 12.0, 12.2, 14.7 | 11.4, 10.5, 9.7 | 18.4, 17.9, 19.3 |
| Save p99, ms | 406, 406, 406 | 10.3, 9.9, 10.3 | 12.3, 11.8, 12.6 |

CPU is 15% below 0.4.0, which misses the goal of 1.9. Joins are 8 ms slower, and latency and saves 2 ms; none was isolated.

Three invocations of `gust-lab compare --runs 1` at 1564b0c, between those runs:

| Case | CPU-s/GB | nginx's median over it | Resident MB |
|---|---|---|---|
| `gust` | 0.73, 0.71, 0.70 | 3.3 | 26 to 27 |
| `write-loop` | 0.93, 0.91, 0.92 | 2.5 | 25 to 26 |
| `gust-all-connections` | 1.13, 1.28, 1.14 | **2.0** | 134 to 139 |
| `gust-browser` | 1.11, 1.30, 1.27 | **1.8** | 139 to 144 |
| `gust-skewed-channels`, invoked separately | 1.23, 1.41, 1.34 | | 201 to 202 |
| `nginx-segments` | 1.60, 1.47, 1.68 | 1.4 | 37 |
| `nginx` 1.31.1 | 2.35, 2.29, 2.31 | 1 | 37 |

A relay without viewers takes 19 MB, and an idle connection 3.5 to 3.6 KB. Cold joins per CPU-second were 3,306, 3,276 and 3,754.

The goal of 3 times nginx is missed for both bold cases. One run at 7948b89 with `--seconds 6`, not the default 4, gave 3.0 and 2.7.
The default window may include more of the viewers' settling, or a later commit lost the gain; we did not find out which.

## 0.6.0 against 5733399f

Real processes, alternating on a 32-core AMD EPYC, each commit with its own lab. The new build has long parts and backup copies, and precedes the last few fixes.
Only the first pair had an idle host: in the others its CPUs waited 15 to 548 s for other tenants, which is why nginx's own cost varies.

| CPU-s/GB, `gust-lab compare --runs 1` | 5733399f | New |
|---|---|---|
| Seconds that the CPUs waited for their host | 0, 167, 548 | 0, 15, 124 |
| nginx | 2.15, 2.05, 2.15 | 2.26, 3.70, 3.11 |
| One connection | 0.62, 0.58, 0.61 | 0.66, 0.75, 0.90 |
| All connections | 0.90, 1.21, 1.05 | 1.32, 1.62, 1.57 |
| A browser's | 1.02, 1.08, 1.03 | 1.27, 1.37, 1.39 |
| 33 ms parts: moq-relay | 10.8, 10.5, 8.7 | 10.8, 13.8, 14.8 |
| All connections | 3.43, 3.21, 3.08 | 3.32, 3.70, 4.05 |
| A browser's | 3.94, 4.03, 3.43 | 3.42, 4.02, 4.25 |
| `gust-lab bench --viewers 10`, ms per channel-second, from CPU-s/GB at the nominal 250 KB/s | 23, 37, 30 | 21, 28, 32 |
| `gust-lab bench --duration 20s` | 3.37, 6.14, 8.23 | 3.06, 3.18, 4.25 |
| Its join p99, ms | 17, 63, 520 | 13, 15, 21 |

In the idle pair, a viewer with all its connections costs 47% more than before at 200 ms parts, and a browser 25% more. Over 16 s instead of 4, the regression is
3 to 11% ([relay-cost.md](relay-cost.md)). The whole small network costs 9% less.

Recovery from a pause of 10 s, with 40 relays on 12 cores, 200 channels, 2,000 viewers and each build's default part length:

| | Relay CPU before the pause | Seconds until 99% are live |
|---|---|---|
| 5733399f, 200 ms parts | 84, 60, 68% | Void (unhealthy before the pause), 3, 4 |
| New, 50 ms parts and long parts | 65, 87, 71% | 4, 4, 3 |

`raid.toml` on real processes with emulated links, seed 1, alternating on an idle 32-core AMD EPYC. All six runs passed, and in each a viewer exceeded its bound on dials.

| | 5733399f, 200 ms parts | b65d20b6, 50 ms parts |
|---|---|---|
| Latency p50, ms | 350, 348, 350 | 170, 167, 168 |
| Latency p99, ms | 885, 885, 860 | 389, 408, 397 |
| Worst cohort p99, ms | 1,081, 1,090, 1,040 | 500, 528, 514 |
| Join p99, ms | 1,704, 1,942, 1,597 | 946, 950, 1,024 |
| Overhead | 1.233, 1.232, 1.232 | 1.249, 1.247, 1.247 |
| Relay CPU-s/GB | 11.6, 10.5, 10.4 | 15.0, 15.7, 14.9 |

Half the delay costs 44% more relay CPU and 1.2% more bytes.

## 0.6.0 against the baseline

`gust-lab bench` at 200 ms parts, alternating on an idle 32-core AMD EPYC:

| | Baseline | ecb3b9fe |
|---|---|---|
| Relay CPU-s/GB | 3.68, 3.45, 3.23 | 3.20, 3.02, 2.93 |
| Latency p99, ms | 215, 214, 214 | 217, 216, 216 |
| Join p99, ms | 14.5, 12.2, 12.7 | 17.2, 16.0, 15.9 |

CPU is 9 to 13% lower in each pair, which is less than the baseline's own range. Latency is 2 ms and joins are 3 ms worse. The save times do not compare, as above.
