# Fetch latency with faulty homes

## Problem

In audit finding 28, viewers waited 2 to 4 s for segments that were already saved. The fetcher repeated only its oldest
request, after 1 s, so each withholding holder cost a second or more.

A cold fetch needs at least seven round trips and the transfer: three to ask a bootstrap relay (TCP, TLS, request), three
to list a home, and one for `Get`. On open connections it needs two.

## Result

Simulated, with `cargo test -p gust-viewer fetch::latency -- --nocapture`: a viewer's fetch of 250 KB segments, round trips
of 100 ms, 100 Mbit/s, and one substitute with a copy. Each figure is the worst over all choices of the faulty homes, in ms.

| Homes | 1 segment, 0.2.0 | New | 16 segments, 0.2.0 | New |
|---|---|---|---|---|
| Honest (the minimum) | 719 | 719 | 1,019 | 1,019 |
| 4 silent | 719 | 719 | 1,019 | 1,058 |
| 5 silent | 1,419 | 1,419 | 1,719 | 1,758 |
| 5 refuse connections | 819 | 819 | | |
| 4 empty, 1 silent | 1,419 | 1,019 | | |
| 4 alter | 1,143 | 1,143 | 1,171 | 1,158 |
| 2 withhold | 2,869 | 999 | 3,607 | 1,139 |
| 4 withhold | 2,869 | 1,239 | 5,857 | 1,318 |
| 5 withhold | 2,869 | 1,799 | 6,159 | 1,878 |
| 4 send a part every 2 s | 2,869 | 1,239 | 5,981 | 1,318 |

A holder now stalls after two round trips without a part, and all its requests are repeated. The next segment goes to
twice as many holders after each stall. Holders start with four requests, since a `Get` cannot be cancelled; that costs the
39 ms in the silent rows. A fetcher that awaits an upload polls on open connections and has the segment within three round
trips. A retry keeps its connections and bans, and takes two.

## The cost on slow links

Early repeats waste traffic if the client's own link is the cause. Bytes received per byte fetched, 100 segments, honest relays:

| Version | 1 Mbit/s | 2 | 3 | 5 | 20 |
|---|---|---|---|---|---|
| 0.2.0 | 2.84 | 2.85 | 1.72 | 1.00 | 1.00 |
| Stall timeout that adapts to the interval between parts | 1.62 | 5.05 | 2.22 | 1.26 | 1.00 |
| The 1 s repeat goes only to idle holders | 1.14 | 4.69 | 1.32 | 1.10 | 1.00 |
| The interval decays with time, not per part (chosen) | 1.13 | 1.11 | 1.10 | 1.10 | 1.00 |
| Also a stall is withdrawn when a part arrives | 1.18 | | | | |

The aim of 1.10 was missed, and the test allows 1.2. The first requests are repeated before any part has measured the link.
This is a loss at 5 Mbit/s, and for a single segment at 1 Mbit/s, which takes 4.5 s instead of 4.0.

## Lossless viewers after an outage

All figures are simulated. Each fault has a test that fails without its fix.

| Fault | Fix | Before | After |
|---|---|---|---|
| One dripped part counted as a measurement of the viewer's link, and raised every stall timeout to 4 s. Each later segment then waited for the 1 s hedge. This may be audit findings 39 and 40, whose records show no requests | A finished download caps the estimate at its own longest wait | 1,000 ms a segment, with three malicious homes | 260 to 400 ms |
| The fetch closed after each hole, so the next one waited 2 s and dialled again. A pinned viewer of the audit of `4b53e15` had a hole in most segments for 12 s | It stays open for 10 s | 2,820 ms from capture | 2,060 ms |
| A fetch that started before the viewer had five control links used only the original bootstrap relays, all beyond the partition | It also asks the connected relays | 15 s not live | None |
| After 30 s of outage the backlog was listed every 3.6 s, and only its newest sequence in between | It is listed each second | | |
| A rewind into lost segments needed six searches of 3 s each (`explore` seed 53725) | It starts behind them after 5 s | 9 late rewinds in 150 scenarios | 0 |
| A dripping relay that alone held them renewed its timeout with each part | It is dropped after 7 s | 10 in 500 | 0 |

After a 30 s partition of 6 of 20 relays, with 40 lossless viewers, the small side's uplinks are the limit. Viewers received
1.4 bytes per byte needed, because every holder seemed stalled and had its requests repeated. A relay shares its
uplink by connection, so pinned viewers were last. The figures are seconds not live, summed over the viewers that each report lists.

| Version | Seeds | With an outage | Pinned | Others |
|---|---|---|---|---|
| Before | 201 to 300 | 13 | 16.5 | 6.1 |
| The first four fixes, and five connections for a pinned viewer | 201 to 300 | 8 | 10.8 | 9.5 |

| Stalled requests are repeated (seeds 201 to 260) | Pinned | Others | Bytes per byte | 16 segments, 4 homes withhold |
|---|---|---|---|---|
| At any holder | 10.1 | 9.5 | 1.38 to 1.40 | 1,318 ms |
| At one with under two requests | 6.4 | 5.8 | 1.23 to 1.32 | 1,832 ms |
| At a proven one with under four | 7.3 | 9.7 | 1.25 to 1.33 | 1,495 ms |
| At an idle one | 6.2 | 5.6 | 1.18 to 1.31 | 2,764 ms |
| At an idle one, or a proven one with under four if the stalled holder has sent nothing (chosen) | 5.0 | 5.8 | 1.23 to 1.30 | 1,495 ms |

The next segment is exempt from these limits, in the last two rows only if its holder has sent nothing. The choice costs 177 ms
with four withholding homes. On the slow links above it receives 1.05 to 1.07 bytes per byte, down from 1.10 to 1.13.

**Open.** With the changes to relays and the publisher up to `a85efde`, 4 of the 60 seeds still have an outage, of at most 1.1 s.
Repair took up to half of the busiest relays' traffic in those 5 s. It was not delayed, since the segments had few copies.

In a local audit with real processes, a pinned viewer was live 5.7 s after a power loss. It downloaded the newest segments, which its
source also supplied, and the older ones queued behind them. The last four now wait while an older one awaits its upload.
The simulator shows no gain: 3.8 s not live before and 4.6 s after in 60 power losses, and 12.5 s and 11.8 s in 40 partitions.
