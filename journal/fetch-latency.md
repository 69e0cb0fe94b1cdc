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
