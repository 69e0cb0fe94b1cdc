# Measuring a relay's uplink

**Problem.** A relay with less bandwidth than configured admitted viewers up to the configured rate. Its queue formed in its sockets, where no priority applies, so every viewer stalled and saves were late.
[An earlier attempt](load-by-bandwidth.md#less-bandwidth-than-configured-open) counted blocked writes. It gained nothing on real sockets, whose buffers took two to five times what the link carried.

**Design.** Twice a second each worker reads the unsent bytes of about 64 busy sockets (`SIOCOUTQNSD`). What was written, less the growth of those, is what the network took.
If five or more sockets make progress but stay backlogged, and carry 60% of that for two samples, 90% of it becomes the relay's capacity. It applies to admission, and as a cap on writes, which moves the queue into the server.
A socket without progress does not count, so a partition sets no limit. The simulator feeds the same estimator from its own queue.

## Real processes

One relay is configured for 1,000 Mbit/s behind a `tbf` of 20 Mbit/s. It has 16 pinned viewers, whose stream rises from 0.4 to 1.6 Mbit/s for 30 s, so about ten fit. Each figure is one run on a loaded machine.
The samples read about 2.4 MB/s, and the link carries 2.5.

| Version | Gaps and stalls of the oldest eight | Of the newest eight |
|---|---|---|
| No measurement | 20, 28 | 26, 20 |
| A threshold of 75% | 5, 3, 6 | 38, 39, 32 |
| 60%, and a slow rise while 30% is backlogged | 4, 7 | 34, 20 |
| **The same, rising three times as fast** | 4, 4 | 42, 32 |

BBR lets some connections keep up on a full link, so only 60 to 85% of the bytes were backlogged. With the threshold of 75% the limit rose to four times the link while it was still full.

## Simulated

`known-issues/reduced-bandwidth`, where every relay falls to 25 Mbit/s for 15 s, which is half of the demand. Seed 1, and seed 2 in parentheses.

| Version | Not live | Save p99, s | Recovery, s |
|---|---|---|---|
| No measurement | 44% | 15.4 | 2.5 |
| The limit's steps grow by 2% | 34% (25%) | 2.0 (0.5) | 9.6 (7.4) |
| **By 6%** | 33% (25%) | 2.0 (0.5) | 6.4 (5.5) |

Test: `reduced_bandwidth_delays_no_save`.

## Costs, and what is open

- **Recovery is slower,** and misses 5 s. A capped relay learns that its link is back only by sending more: `known_issue_recovery_from_reduced_bandwidth_is_slow`.
- Each such probe fills the sockets for about a second, so the oldest viewers still have a gap about once a minute (extrapolated from the table).
- Peers that read slowly and take 60% of a relay's traffic look like a full uplink. The relay then admits nobody while they stay, and its newest viewers lose a tenth of the traffic.
- WebTransport counts bytes in flight as unsent. That was not run, and neither were several workers or over 128 busy sockets, where the sample is partial.
- The lab's process backend emulates links above the sockets, so it cannot show this.
