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
