# Relay I/O: write loops, records sealed from shared buffers

## Problem

A relay writes the same 50 KB part to every viewer five times a second, so its cost is the cost of that write. A raid also needs all cores for one channel, and control records must not wait behind media.

All figures are from real processes on loopback, with `gust-lab compare`, unless marked simulated. Cost is server CPU-seconds per GB delivered. Lists are alternating runs, in order.

## Options

32-vCPU AMD EPYC VM shared with other work, 3,000 viewers, one server core:

| Design | Cost | Resident MB |
|---|---|---|
| A tokio task and a `tokio-rustls` stream per connection; no protocol (commit b0ba162) | 0.71, 0.65, 0.74 | 50 |
| One blocking rustls write loop; no protocol | none, 0.66, 0.68 | 42 |
| **Event loop per core, own record layer; the whole relay** | none, 0.63, 0.61 | 26 |

The first invocation for the last two rows failed and its message was not kept. Six further runs did not fail. The suspected cause is 250 concurrent joins against the write loop's listen backlog of 128; the harness now uses 120.

We chose the event loops. The CPU gain is about a tenth, near this machine's noise. The stronger reasons are half the memory, and one place that orders all writes by priority and applies the egress cap. The price is a record layer of our own. rustls still performs the handshake and derives every key; tests run the layer against rustls with all three cipher suites and key updates.

- **The node shares a thread with the first 256 connections and all outgoing ones.** A small relay then has no cross-thread wake-up. Workers start as connections grow.
- **Time slices** of 0.5 ms for reads, 0.5 ms for handshakes and 1.5 ms for writes keep joins and fan-out from starving each other.
- **A message for one connection is encoded when it is written**, so the backlogs of many joiners share the cache's payloads.

These three were reasoned, not measured against alternatives.

### WebSocket framing

The framing is also our own, with `httparse` for the upgrade. `tungstenite` owns its stream and keeps buffers per connection, which would put browsers outside the shared buffers and priority queues. A server frame is only a header of 2 to 10 bytes before the same bytes that native viewers get. The gain was not measured, nor was the cost of a browser viewer. Tests run it against `tungstenite` as a client, and through nginx.

## Against the peers

A 32-vCPU AMD EPYC VM that ran nothing else, on a host with other tenants; commit c083e98; 1,000 viewers (moq-relay: 200). Every case delivered at least 99% of its load.

| System | Cost | Median | Viewers per core (extrapolated) | Cost relative to Gust |
|---|---|---|---|---|
| Gust | 0.88, 0.87, 0.81 | 0.87 | 4,600 | 1 |
| rustls write loop | 0.86, 1.02, 0.99 | 0.99 | 4,100 | 1.13 |
| nginx 1.31.1, 200 ms parts | 2.16, 2.59, 3.35 | 2.59 | 1,500 | 2.96 |
| nginx 1.31.1, whole segments | 1.24, 1.48, 1.54 | 1.48 | 2,700 | 1.70 |
| moq-relay 0.17.10 | 5.45, 4.69, 7.06 | 5.45 | 730 | 6.2 |

An earlier commit on the shared VM, as median (range) of three: Gust 0.52 (0.50-0.55), write loop 0.62 (0.62-0.65), nginx with parts 2.00 (1.88-2.20) and with segments 1.02 (1.00-1.27). Those ratios are 1.19, 3.8 and 1.95. We expected the quiet VM to be the cheaper one. A likely cause, not verified, is that the sender pays to wake idle client cores.

The goal of 3 times nginx with parts is met on one machine and just missed on the other. The goal of twice nginx with whole segments is missed on both.

| Gust, quiet VM | Runs | Goal |
|---|---|---|
| Cost with standby and control connections, five storing relays | 1.12, 1.03, 1.14 | |
| Cost with 100 skewed channels, all ingested and stored | 1.51, 1.31, 1.34 | |
| Resident MB in that case | 153, 152, 152 | 250 |
| Cost with 100 ms parts | 1.05, 1.05, 0.93 | |
| Cost with 1,000 ms of media at once, which is still four parts of at most 64 KiB | 0.86, 0.82, 1.09 | |
| Resident KB per idle connection, kernel memory excluded | 3.3, 3.3, 3.3 | 32 |
| Resident MB without viewers | 13, 13, 13 | 30 |
| Cold joins per CPU-second, 230 KB of backlog each | 2,806, 3,460, 2,351 | 2,000 |
| GB/s of one saturated core | 1.33, 1.43, 1.70 | |
| GB/s of eight, one channel | 9.59, 7.45, 10.60 | |
| Ratio of the two | 7.2, 5.2, 6.2 | 6 |

## What remains

`perf` on the shared VM, 1,000 viewers: 63% of samples are in `sendto`, of which 27 points are the receiver's TCP processing; 20% are AES-GCM; all other user code is 13%. Removing all of our own code would therefore cut the cost by about an eighth. The rest needs fewer writes, or zero-copy sending and TLS offload, which loopback cannot show.

| Attempt | Before | After | Outcome |
|---|---|---|---|
| Cubic in place of BBR | 0.45, 0.59, 0.62 | 0.61, 0.63, 0.62 | BBR kept |
| Send a viewer's standby one header per segment, not per part (all connections) | 1.02, 1.07, 1.20 | 0.73, 0.82, 0.87 | Not adopted |

The standby's five small writes a second are the largest avoidable cost. Without them a viewer learns later that its source is behind. Simulated `raid.toml`, seeds 1 and 2: p99 rose from 864 to 901 ms and from 963 to 979 ms; the worst cohort went from 1,303 to 1,262 ms and from 1,442 to 1,516 ms. Latency is the main figure, and a relay at its target share of 250 viewers uses under a tenth of a core (extrapolated), so the headers stay. The change was a scratch build: a filter on `is_last` in `announce_header`.

## Each term of the write

Twice nginx with whole segments means 0.74 CPU-s/GB, or 37 µs for a 50 KB part, against 44 µs. The profile above misled us twice. It came from a Zen 5, while the quiet VM is a Zen 3. And not every write was a part.

| Sealing 50 KB, warm cache | Zen 3 (VAES, no AVX-512) | Zen 5, shared |
|---|---|---|
| AWS-LC | 12.3 µs | 3.6-5.0 µs |
| AWS-LC, 64-byte aligned output | 12.3 µs | 3.5-5.0 µs |
| ring, with the copy that it needs | 8.2 µs | 6.8 µs |

AWS-LC has vector AES code only for AVX-512, and ring only for AVX2, so the record layer now picks by CPU. The rest of the roofline is the kernel's `sendto`, at 58% of a Zen 5 profile: loopback receive and other softirq work 25 points, page allocation and zeroing 9, and the copy 3. `epoll_wait` took 2%, clock reads 0.4%, BBR 0.3% and memory cgroup accounting 0.1%. A part is one write and one segment, so TSO size and the send buffer's limits have nothing to gain on loopback.

Whole runs differ by 15%, so we also chose a variant at random for each part within one run, and timed the fan-out to 1,000 viewers. Median µs per viewer, in scratch builds:

| Variant | Zen 3, three runs | Zen 5, shared | Outcome |
|---|---|---|---|
| Before | 39.9, 44.4, 36.5 | 26.8 | |
| **ring** | 29.0, 34.3, 32.4 | | Adopted |
| Queue a frame only when it is written, and preload 16 connections at once | 35.6, 46.4, 42.1 | 25.9 | No gain |
| Both | 30.2, 34.0, 30.5 | | |
| io_uring, eight sends a call | 33.2, 44.3, 39.1 | 29.2 | No gain |

Whole runs on the Zen 3, without ring, six each:

| Variant | Mean cost (range) | Outcome |
|---|---|---|
| Before | 0.80 (0.73-0.87) | |
| **Viewers back off their requests for more relays** | 0.76 (0.69-0.87) | Adopted. In a network of under five relays each had asked once a second |
| That, and `MSG_ZEROCOPY` | 0.95 (0.82-1.09) | Loopback copies anyway; untested on a NIC |
| That, and glibc's huge page tunable | 0.74 (0.69-0.82) | Within the noise |
| That, and Cubic | 0.72 (0.63-0.84) | Within the noise |

This kernel has neither kernel TLS nor `netem`, so TLS offload and BBR's pacing timers on slow paths remain unmeasured.

At cbcb1f7 on the Zen 3, three invocations, each the median (range) of five alternating runs:

| Gust | nginx, parts | Ratio | nginx, whole segments | Ratio |
|---|---|---|---|---|
| 0.76 (0.73-0.78) | 3.22 (3.08-3.47) | 4.2 | 1.86 (1.73-1.90) | 2.45 |
| 0.64 (0.54-0.77) | 2.16 (2.08-2.93) | 3.4 | 1.31 (1.27-1.45) | 2.05 |
| 0.61 (0.56-0.67) | 2.58 (2.21-2.68) | 4.2 | 1.34 (1.21-1.41) | 2.20 |

Both goals are met, the second with little margin. Shortly before, with the same write path and three runs an invocation, its ratios were 2.13, 1.77 and 2.00, and those of 777813a were 1.62, 1.72 and 1.65.

| Single runs, alternating | 777813a | cbcb1f7 |
|---|---|---|
| Cost | 0.84, 0.66, 0.67 | See above |
| Cost with standby and control connections | 1.01, 1.05, 1.01 | 1.14, 0.93, 0.98 |
| Cost with 100 skewed channels | 1.78, 1.26, 1.36 | 1.26, 1.19, 1.28 |
| Cost of the write loop | | 0.83, 0.78, 1.10 |
| Cold joins per CPU-second | | 3,781, 3,868, 3,530 |
| GB/s of one core | | 1.77, 1.61, 2.06 |
| GB/s of eight | | 11.57, 11.09, 11.76 |

The two variants gained less than the noise. Standby headers are thinned only on a busy relay ([cpu-overload.md](cpu-overload.md)). With skewed channels, the segment writer takes 18% of a profile, mostly to allocate page cache, and Ed25519 about 8%.

## Mistakes

- **Queues bounded only in bytes.** After a simulated overload every connection held up to 1 MiB of stale parts, which had to drain before anything fresh. A live queue is now also dropped when its oldest frame has waited 3 s (relays: 4 s) and it is not catching up.
- **Limits only per connection.** Many stalled readers could each hold a full queue. Each worker now has a total, and closes the longest queues.
- **A worker blocked on its full event channel**, which would suspend its fan-out whenever the node was busy. It now stops only reading.

## A whole network, by system call

`gust-lab bench` (10 relays, 2,000 viewers) at e4c7d79, on a busy shared VM. Per second, all relays together: 29,000 `sendto`, 7,500 `recvfrom`, 8,600 `epoll_wait`, 5,800 `write` (mostly wake-ups of other threads) and 10,700 context switches. The viewers' parts need 10,000 writes, so at the 0.5 s/GB of one channel the roofline is a tenth of the measured 5.1 s/GB. `sendto` was 25% of the samples, sleeping and waking about as much, and encryption 4%. The busiest relay sent 46 headers for every 38 parts.

| Two alternating runs each | CPU-s/GB | p50, ms | Outcome |
|---|---|---|---|
| A worker thread for each 256 connections | 7.17, 6.44 | 205, 227 | |
| **One thread** | 5.78, 5.62 | 207, 207 | Adopted, until that thread is busy |
| And sleep 2 ms before each poll | 5.60, 5.25 | 210, 209 | |
| And sleep 5 ms | 5.09, 5.01 | 212, 216 | Rejected |

Sleeping coalesces reads and writes, but a busy relay batches by itself, so it adds latency and no capacity. It would also cap a connection at one socket buffer for each sleep. These were scratch builds.

A WebSocket header now takes a TLS record of its own, so the part is encrypted from the shared buffer. The gain is within the noise. CPU-s/GB as median (range) of three:

| Case | Before (two runs) | At 96dde7e | nginx's cost over Gust's |
|---|---|---|---|
| `nginx` 1.31.1 | 1.87, 2.17 | 2.12 (2.08-2.14) | |
| `gust` | 0.48, 0.53 | 0.47 (0.45-0.54) | 4.5 |
| `gust-all-connections` | 0.81, 0.94 | 0.95 (0.80-1.05) | 2.2 |
| `gust-browser` | 0.92, 1.04 | 1.06 (1.02-1.07) | 2.0 |

An invocation in between gave ratios of 2.0 and 1.7. The goal of 3 is missed. These cases run on one core, where the thread policy changes nothing. The largest term left is the standby's five headers a second, each on a connection that carries nothing else, so the transport cannot merge them.

## Whose record layer

A scratch build served accepted connections with rustls's buffered API, in the same event loop. Real processes on a busy shared Xeon VM; `gust-lab compare --cases gust --viewers 500`, alternating:

| Record layer | CPU-s/GB |
|---|---|
| Our own | 0.56, 0.58, 0.50, 0.54 |
| rustls | 0.71, 0.64, 0.61, 0.65 |

rustls costs 10 to 27% more, 20% on average, against a bar of 15%, so accepted connections keep our layer. Dialled ones have no fan-out, and now use rustls alone: a viewer or publisher runs no
record code of ours. tungstenite now parses and formats WebSocket headers. The reassembly stays ours, since it unmasks in place and keeps no buffer for an idle browser.
