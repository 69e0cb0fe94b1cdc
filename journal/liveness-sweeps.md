# P5b in generated scenarios

Figures are simulated. The viewer's changes were measured beside others to relays, the publisher and the
fetcher, so the first table shows their sum.

**Problem.** About 0.5% of `gust-lab explore --all-properties` seeds failed P5b, and a join on real machines
took 5.16 s ([audit.md](audit.md), finding 41).

**That share understates the miss.** The checker judges a viewer once it has had an honest path for 5 s, and
then allows an outage of `outage_max_s`, another 5 s. Skipped or flushed media counts as outage. The promise
itself allows none, so the tables also count shorter outages.

| Build | Seeds, unseen | Any outage | Over 1 s | Over 5 s (fails) | Outage per seed, s | Joins over 5 s |
|---|---|---|---|---|---|---|
| 0.3.0 | 2,011 from 400,000 | 20.0% | 9.6% | 11 (0.55%) | 0.97 | 18, up to 28.6 s |
| `f19f4e2` | 1,700 from 420,000 | 14.2% | 5.6% | 3 (0.18%) | 0.42 | 2, up to 6.2 s |
| `b86750b` | 1,600 from 425,000 | 14.1% | 3.7% | 2 (0.13%) | 0.27 | 0 |

`gusthaven-60`, seed 1, before and after the first five failover fixes: latency p99 709 and 713 ms, worst
cohort 782 ms in both, overhead 1.083 in both. `overload` was live for 99.55% and 99.38%, in one run each.

## Joins

Until play begins, each keyframe moves the entry point. That restarted two timeouts.

| Seeds | Fault | Fix |
|---|---|---|
| Finding 41 | In a byte stream every part is a keyframe. Each one voided the request before its timeout, so a dripping relay was asked again and again | A request for an entry point stays until it is answered or fails |
| 401249, 401561, 401629, 401804 | A source 3 s behind held a join without limit. Its timeout started at most 1 s ago, and its duplicates lengthened it to 1.2 s | The oldest fresh header starts it |
| 404306 | At a round trip of 730 ms, each requested keyframe was too old on arrival | After 2 s, twice the age is accepted |
| 402510 | A handshake of 1.7 s exceeded the dial timeout three times in four | 2 s |
| 420045 | After a channel switch with every control link cut, parts arrived for 6 s and none played | The wait for records also starts at the answer of a link from the previous session |

The simulator had only streams with one keyframe a second, which hid finding 41. With `byte_stream = true`, three
malicious homes of five and that network's round trips, it appears. The record of the real run shows no
requests, so that this was its cause is inferred.

| Build | Seeds | Joins over 3 s | Over 5 s | Slowest, s |
|---|---|---|---|---|
| 0.3.0, one keyframe a second | 1 to 30 | 0 | 0 | 2.2 |
| 0.3.0, byte stream | 1 to 30 | 27 | 6 | 6.9 |
| The first fix alone | 1 to 30 | 0 | 0 | 2.4 |
| `f19f4e2` | 101 to 200 | 0 | 0 | 2.5 |

## Failover

| Seeds | Fault | Fix |
|---|---|---|
| 566, 400121, 400312 | With parts of 500 ms, an idle publisher's empty part is newer than the media after it. Steps looked like 900 ms, so the viewer noticed silence late, stalled at each part, and flushed 4 s of buffer | A step that goes back shortens the one before |
| 400218, 400250 | A cut path looked like a silent publisher, so the viewer insisted late, and then waited for a referral | It pings the source, and insists on every relay if no reply comes |
| 5550 | One part from a withholding relay reset the search, 2.6 s behind the edge | The backlog counts as waiting |
| 5592 | The only honest relay was disconnected while it fetched the backlog | Only a source that is sending is |
| 400819 | Further relays were sought from unreachable bootstrap relays alone | From any control link that responds |
| 5705, 402349, 402600 | The only honest relay answered `Full` for 5 s or more. Faulty upstreams spend the repair budget, which a test reproduces | Below 30% load the budget refuses nobody |
| 404549, 404604 | A player resumed at a lag of 4.64 s. Ten seconds of allowed drift then flushed its buffer | A live player flushes at 4.77 s |
| 420532 | After a partition one direction of a link stayed blocked for 9 s. The relay's witnesses kept it open | They do not count as activity |

Outage in all, on the 206 seeds that had one over 1 s at 0.3.0. They were selected for it, so any change
improves the first row.

| Each row adds to the last | Outage, s | Seeds over 5 s |
|---|---|---|
| 0.3.0 | 1,958 | 19 |
| Steps of long parts, and the first fix for joins | 1,234 | 16 |
| The ping, and the backlog as waiting | 1,274 | 15 |
| The second fix for joins, the paused source, and discovery | 887 | 7 |
| Insisting without waiting for the referral | 1,075 | 11 |

The last step is probably noise: most of its failures follow from which relay the scenario caps, and that changes
with any timing. In its directed case it saves up to a round trip.

## A file on a link of a few times the stream's rate

Generated scenarios have only players. With half of the viewers lossless, a tenth pinned and byte streams, 28 of
400 seeds failed. In most of the traced ones, a viewer with a backlog filled its own link. Every archive
download then looked slow and was hedged, and live relays were asked for the same parts.

Twenty lossless viewers of 4 Mbit/s streams, a partition of 10 s, 12 seeds. Outage in all, s:

| Change | 20 Mbit/s link | 10 Mbit/s link |
|---|---|---|
| None | 76 | 2,148; some never caught up in 27 s |
| No live request for a segment that the archive is sending | 64 | 2,095 |
| No timed hedge | 14 | 791 |
| Both, and no live request at all while the next segment arrives; only while downloads outpace the stream | 14 | 479 |
| **That, with one hedge in 5 s unless it wins** | 17 | 654; the longest 13.6 |

Without that hedge, a relay that sends at 1.3 times the stream's rate holds a backlog, and an existing test
failed. With the row before, 2 of the first 196 of those generated seeds failed, against 10. Not extending the fetch beside a working
source gained 3%, and was dropped. At 10 Mbit/s the backlog needs at least 5.3 s, so P5b cannot hold there.

## The slow-link scenario

**Unchanged: 2 of 400 unseen seeds fail** (1274, 1388). After a failover, two or three relays send the same
backlog over a link of 1.5 times the rate, and a request cannot be cancelled. That needs a new wire message.

| Change | Failing seeds of 200 | Kept |
|---|---|---|
| 0.3.0 | 1 | |
| Never disconnect a replaced source | 8 | No |
| Unreachable relays add no parallel probe; a slow or later probe does not replace a sending source | 0 | Yes, for the traced cases |
| That, and disconnect only a source that is far from the edge | 3 | No |
| Also disconnect a source for duplicates | 1 of 100 either way, at 0.6% loss | No |

Its overhead rose from 1.143 to 1.161 with the failover changes. It is 1.179 at `f19f4e2`; the rest was not attributed.

## What remains

These count as honest paths, and the checker is unchanged. That a capped relay is the viewer's only
honest one is inferred from its bootstrap list and sources.

| Seeds | Outage, s | Cause |
|---|---|---|
| 401405, 410107 | 6.2, 6.1 | The relay is capped at 1 Mbit/s for 7.3 and 6.9 s, and the stream has 2 Mbit/s. Serving nothing else, it falls 3.6 and 3.5 s behind. Its two added delays of 0.3 s leave under 1 s for the ordinary latency and all its other traffic |
| 426422 | 5.2 | A former source has the same cap during a partition. Not traced |
| 400415 | 12.5 | The relay is capped at 1 Mbit/s for 12 s. It pushes a stream of 0.24 Mbit/s to up to eight peers (1.9 Mbit/s), and carries another of 2 Mbit/s. It could serve four of them if it shed everything else |
| 64, 421306 | 5.5, 5.7 | Round trips of 650 to 690 ms. In 64, a subscription, a request and five rounds of slow start take 4.55 s and bring 0.9 s of a 4 Mbit/s stream. With the part's own 0.5 s, and 0.5 s until silence shows, the least lag is 4.65 s. That is possible only with almost no timeout |
| 1271 | 8.9 | In a partition, all three reachable relays (100 Mbit/s each, for a raided stream of 4 Mbit/s) answer `Full` |
| 421454, 425176 | 5.4, 6.9 | A publisher that restarts inside a partition cannot confirm its clock, and signs nothing until it heals |

A lossless viewer also waited 19.5 s for a segment that it did not get, while newer ones were live (403256 with
lossless viewers, before the changes to the fetch).
