# What a relay's CPU is spent on

**Goal.** 1.9 CPU-seconds for each GB delivered in `gust-lab bench`. **Missed:** 2.9, against 3.4 for 0.4.0. [baseline.md](baseline.md) has the paired runs, and
[relay-io.md](relay-io.md) the experiments with writes. Figures are from real processes. "Idle" is an otherwise idle 32-vCPU AMD EPYC VM.

## Roofline

Idle, 7948b89, with `--duration 15s` for `bench`, which weights joins more than the default. The floor is one encrypted write per part, on a core that seldom sleeps.

| Workload | CPU-s/GB | What it adds |
|---|---|---|
| `compare`: `gust` (at 1564b0c) | 0.70 to 0.73 | The floor |
| `compare`: `gust-all-connections` (at 1564b0c) | 1.13 to 1.28 | Standby and control connections, five copies |
| `bench --channels 1` | 2.24, 2.30, 2.29 | Ten unpinned relays, joins inside the window, the lab's recording; not separated |
| `bench` | 3.82, 3.35, 3.37 | 29 more channels |
| `bench --viewers 200` | 14.9, 15.6, 15.1 | |

The last two rows take 1.7 and 0.86 cores. A line through them gives 0.75 cores, or 1.5 s/GB, for ingesting, relaying and storing 30 channels, and
1.9 s/GB for each added viewer.

## Profile

| Share of CPU, idle | |
|---|---|
| `sendto`, with the receiver's TCP processing and wake-up | 27% |
| `epoll_wait` and context switches | 9% |
| AES-GCM | 8% |
| The segment writer, with `fdatasync` | 5% |
| Signatures and key exchange | At least 5% |
| `recvfrom` | 4% |
| `memmove` | 3% |
| The rest, mostly user code | No function over 1.5% |

| Thousands of messages in 19 s of load, all relays, shared Xeon VM | Sent | Received |
|---|---|---|
| Parts | 287 | 26 |
| Headers | 216 | 112 |
| Checkpoints that viewers show | | 46 |
| Subscriptions and their replies | 26 | 30 |
| Acknowledgements to publishers | 27 | |
| Challenges and freshness proofs | 22 | 22 |
| Pings, pongs and digests | 13 | 13 |

There were 575,000 writes, of which parts are half, and 22,000 handshakes, including those before the load. In `gust-browser` parts are 81% of the writes.
Idle links are 2% of the writes, so we left them. A channel with few viewers is not nearly free: with 200 viewers, relays receive 4.7 headers for each part.

## Options

| Option | Real, CPU-s/GB | Simulated, 20 paired seeds | Decision |
|---|---|---|---|
| Every header at once | 5.41 | | |
| Headers between homes wait up to 100 ms, and a link writes those of all its channels together | 4.43 | CPU 4 to 5% lower; latency within noise | **Chosen** |
| Also thin every standby's headers, at any load | 4.28 | CPU 6.5% lower; p99 worse on 13 seeds, from 1,270 to 1,434 ms | Rejected: a standby's header is how a viewer notices a withheld part. A busy relay thins them, and so does one whose viewer asks |

Homes get each header from the publisher too, so their copies matter only when it fails.

| Later attempts, alternating runs | Before | After | Decision |
|---|---|---|---|
| The viewer thins a near standby ([standby-headers.md](standby-headers.md)), idle | 3.72, 3.41, 3.61 | 3.41, 3.31, 3.29 | **Chosen** |
| Drop synced pages with `posix_fadvise`, so that the writer reuses them; idle, scratch build | 3.41, 3.31, 3.29 | 3.41, 3.56, 3.39 | No gain |
| Fat LTO and one codegen unit, against the flat profile; idle | 3.82, 3.35, 3.37 | 3.21, 3.41, 3.44 | No gain |
| Never start worker threads, shared VM | 5.85, 5.67 | 5.07, 5.06 | Rejected: a raid needs them |

4ad4619 and ff81709 instead remove two false triggers of the threads: the slow first handshake of a process, and one wait for a core. Neither was
timed by itself. With them no worker thread started in six idle runs. On a machine with a load average of 19 to 41, six to ten of the ten relays still started some.

## A viewer's other connections cost more than at 5733399f (open)

On an idle host, `gust-all-connections` at 200 ms parts costs 1.32 to 1.62 CPU-s/GB, against 0.90 to 1.21 at 5733399f. With one connection it is 0.66 against 0.62.
The first guess was more messages on standby and control links. The simulator does not bear that out. It ran five relays, one channel and 100 viewers that stay, for 30 and for 70 s, and these are the differences:

| Messages a viewer-second | 5733399f | Now |
|---|---|---|
| Parts to the viewer | 5.0 | 5.0 |
| Headers to the viewer | 1.0 | 1.0 |
| Checkpoints from the viewer | 0.6 | 0.6 |
| Pings, each with a pong | 0.23 | 0.20 |
| Challenges, each with a proof | 0.03 | 0.03 |
| Headers that relays receive | 1.0 | 0.36 |

The benchmark's load is unchanged too. **The cause was not found.** Either a message costs more, or real timing keeps standbys from being thinned, which would add four headers a viewer-second.

Real processes then showed that most of the difference is in the first seconds. With 300 viewers, in the last 12 s of one run each, the new build sent 7% more TCP segments and used 6% more CPU,
so standbys are thinned. With 1,000 viewers and `--seconds 16`, alternating on an idle Xeon, it costs 0.73, 0.81 and 0.84 CPU-s/GB against 0.71, 0.73 and 0.79.
The default window of 4 s begins 2 s after the last join, when both builds still cost a fifth to a third more than later. Why the new one cost still more there is not known; [viewer-cost.md](viewer-cost.md) counts the messages of that window.

Over 16 s a core serves 2.1 times nginx's viewers (0.83 against 1.73 CPU-s/GB), and the goal of three needs 0.58. One connection per viewer alone cost 0.66 on the EPYC, beside nginx's 2.26.
[coalescing.md](coalescing.md) has what stands in the way: the small messages on a viewer's other connections.
