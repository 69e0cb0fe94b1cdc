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

**First choice.** 200 ms stayed the default: it met both latency goals of the time, and relays pay for the shorter length while only the streamer chooses it.

**That choice was reversed.** The goal became the lowest delay, and relay CPU proved not to be scarce.

## Parts that close with their last frame

The fragmenter held each picture until the next one showed its duration, which cost one frame time at any part length.

| Option | Outcome |
|---|---|
| Hold the newest fragment in every reader that needs exact durations | Not built. HLS would credit it to the next part's key and the player to its capture time, and every reader would need a flush |
| Keep decode times contiguous and correct with composition offsets | Not built. ffmpeg shifts all later pictures whenever it meets a new lowest negative offset |
| **Publish an estimate, and let the next `tfdt` state the truth** | Chosen. Files and HLS segments overwrite the four bytes when the next picture arrives. Pipes keep the estimate, since ffmpeg and mpv follow `tfdt` |

What went wrong on the way:

- The mean frame duration was the first estimate. With a variable frame rate it is too long, and the browser adapter can then take a group of B-frames for complete. The shortest of the last eight intervals cannot mislead it.
- A first fragment of one picture broke two things: readers align the tracks by it (1.9 s of A/V offset with a skewed MPEG-TS), and ffmpeg takes its reordering delay from it. The first fragment lasts 200 ms as before.
- A still used to be a flag on the held picture. It is now an empty video run 400 ms later. A browser cannot repeat a picture of HEVC or AV1, and must know of the still when it appends it, so those codecs still wait for the next picture. So do streams with several renditions, which are matched to the exact span of each cut.
- An encoder may send a picture's slices in several messages. Nothing marks the last, so the first eight pictures wait, and all do once one was split.

Sound rides with the next picture. A part for each of its frames would add 47 parts a second to save it 17 ms on average.

## 50 ms or one picture

Real processes on a busy machine, unoptimized build: `scripts/measure-parts.py`, five relays and ten viewers, H.264 without B-frames and AAC. The delay runs from the RTMP
socket to the pipe of `gust watch`. One run each. [performance.md](../docs/performance.md#part-length) has a later release build on a quieter machine, where a picture takes 2 ms.

| Video | `--part-duration` | Parts a second | Picture p50, p99, ms | Sound p50, ms | Viewer's overhead | All relays' CPU, ms/s |
|---|---|---|---|---|---|---|
| 2.1 Mbit/s, 30 a second | 200ms | 5 | 91, 178 | 107 | 1.9% | 35 |
| | 50ms | 30 | 4.4, 11 | 23 | 3.8% | 73 |
| | One picture (10ms) | 30 | 4.1, 10 | 22 | 4.1% | 73 |
| 2.1 Mbit/s, 60 a second | 200ms | 5 | 102, 197 | 110 | 2.2% | 32 |
| | 50ms | 20 | 20, 42 | 30 | 4.7% | 57 |
| | One picture | 60 | 3.5, 11 | 13 | 7.4% | 119 |
| 0.4 Mbit/s, 30 a second | 200ms | 5 | 90, 178 | 106 | 13% | 30 |
| | 50ms | 30 | 5.3, 10 | 23 | 20% | 67 |

**Choice: at most 50 ms.** A part closes when another picture would exceed the limit, so up to 30 pictures a second the two designs are the same. At 60, a part for each picture
saves 17 ms in the median, for twice the relay CPU. `--part-duration 10ms` selects it. Rounding up instead, to two pictures at 30 a second, would have cost those streams 33 ms.

The lab's `part_ms = 50` gives 20 parts a second. It therefore matches 60 pictures a second, and overstates the delay and understates the CPU of 30.

## What it costs

A relay needs about twice the CPU for a channel. Scenarios that ration CPU were calibrated for five parts a second, and three of those that were tried failed at 50 ms:
`cold-start` (join p99 18 s), `pause` (two saves after 12 s) and `outage-small` without its exemption (live share 0.977 to 0.998 on six seeds). They and the other scenarios with a fraction of a
core now state `part_ms = 200`, as do the reproductions of known issues. `slow-sources` has no such limit, and its share at the best rendition fell from over 93% to 90.6%.

Busy homes now get [long parts](long-parts-under-load.md), which removes most of that difference.

A kill between the upload of a part and its write to the spool abandons that segment. That interval now comes four to six times as often.

## Before and after, on real processes

`raid.toml` on the process backend with emulated links, seed 1, on 32 cores, in turn. Before is 8f5a90da with 200 ms parts. After is 0d1e571e, with 50 ms parts and the changes to joins, failover and cadence.

| Run | Seconds that the CPUs waited for their host | p50, ms | Worst cohort p99 | Join p99 | Overhead | CPU, s |
|---|---|---|---|---|---|---|
| Before | 23 | 348 | 938 | 1,155 | 1.223 | 1,114 |
| After | 22 | 169 | 537 | 987 | 1.250 | 1,565 |
| Before | 148 | 352 | 958 | 1,171 | 1.228 | 1,018 |
| After: void, 90.2% live | 344 | 823 | Infinite | 14,156 | 1.500 | 1,632 |
| Before | 526 | 358 | 889 | 1,212 | 1.220 | 1,092 |
| After | 448 | 229 | 877 | 1,139 | 1.265 | 1,483 |

On a quiet machine the median halves. The run takes 1.4 times the CPU, and so has less slack: the earlier build passed under the worst contention, and this one collapsed under less.
In the void run the generator was 221 ms late, and one audited segment was not fetched in time.
