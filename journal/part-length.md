# Part length

**Problem.** A part cannot leave before its last byte is captured, so its length adds to every viewer's latency. Each part also costs a signature, a header on every standby link and a write per viewer.

Simulated: `scenarios/raid.toml` with `part_ms` changed, seeds 1, 2 and 3. Relay CPU comes from the simulator's cost model.

| `part_ms` | Latency p50, ms | Latency p99, ms | Worst cohort p99, ms | Join p99, ms | Overhead | Relay CPU, s/GB |
|---|---|---|---|---|---|---|
| 100 | 233, 227, 224 | 610, 545, 565 | 1,008, 811, 831 | 1,327, 1,180, 1,212 | 1.097, 1.105, 1.100 | 3.7, 4.2, 4.1 |
| 200 | 365, 360, 354 | 840, 987, 762 | 1,196, 1,434, 1,073 | 1,475, 1,286, 1,294 | 1.084, 1.092, 1.082 | 2.6, 2.9, 2.8 |
| 1,000 | 1,294, 1,270, 1,270 | 1,958, 1,876, 2,048 | 2,572, 3,228, 2,392 | 1,458, 1,335, 1,401 | 1.102, 1.102, 1.092 | 2.8, 3.0, 2.9 |

- **1,000 ms gains nothing.** A part holds at most 64 KiB, so a 250 KB segment is still four parts, sent in one burst, and the publisher signs empty parts in between. These three runs also violated P5a, through a fault in the viewer's model of a paced player that has since been fixed.
- **100 ms** takes 130 ms off the median and 200 to 440 ms off the p99. It costs about 45% more relay CPU and 1.4% more traffic.

**Choice.** 200 ms stays the default: it meets both latency goals here, and relays pay for the shorter length while only the streamer chooses it. `gust publish --part-duration 100ms` suits a streamer who needs the lower delay.
