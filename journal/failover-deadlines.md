# Failover deadlines

**Problem.** When a home died silently, the other homes, tier 1 and the viewers each lost 145 to 210 ms, one after the other. Each began its timeout when a standby announced the
missing part, although its own source had been silent since the crash.

Figures are simulated, on the scenario "Small" of [fast-joins.md](fast-joins.md).

## A timeout runs from when the part was due

The part was due one part interval after the source's last. A source that has been silent for its whole timeout since then gets only its usual lateness and 20 ms.

| Seeds 201 to 206, medians | Latency p99, ms | Worst cohort, ms | Parts of raiders over 500 ms | Overhead |
|---|---|---|---|---|
| From the announcement | 711 | 952 | 8.70% | 1.354 |
| From when it was due | 631 | 909 | 7.84% | 1.356 |

That first version harmed paths of 250 ms with 1% loss (`viewer_paths.rs`): 4 of 32 seeds missed the live share, against 1 without the rule. The silence must now also exceed
a round trip, which one lost packet explains, and 2 of 32 miss. With two round trips it was 2 as well. On seeds 301 to 304 of Small the worst cohort had 817 ms without the
allowance, 987 with two round trips, and 1,157 without the rule.

After a pause of 1.2 s the full timeout applies again. Without that, every relay hedged the first part of a broadcast.

## The goal of 500 ms is missed

`raid.toml` at 476b833f, with the publisher's new deadline, seeds 911 to 920. The worst cohort's p99 is 461, 522, 610, 1,196, 1,212, 1,253, 1,401, 1,933, 2,228 and 2,474 ms.
Seeds 911 to 913 are the three best, so a smaller sample would have misled. No earlier build was run on these seeds. On seeds 101 to 104, one without any of
these changes had 532 to 1,278 ms, so a gain for the worst cohort on this scenario is not shown.

Of the raiders' parts, 3.4% are later than 500 ms: 0.5% in joins, and 2.7% in their first 8 s, in which two homes are destroyed. Three seeds of Small were traced:

| Cause | Delay |
|---|---|
| The publisher holds the parts, in the traced routes after it has moved to a malicious home | 1.0 to 1.2 s |
| The publisher moves to an honest home in 120 ms, and each tier then requests and waits for slow start | 0.2 to 0.5 s a tier |
| A malicious push home passes a part to some homes only. The others get it from the publisher | 2.2 s |

A relay's uplink queue was the longest stage for at most 12% of the late parts in any 2 s of those runs, so the send queue was left alone.

[backup-copies.md](backup-copies.md) takes this further. Untried at the time, in order of promise:

- A home asks the publisher for an announced part after 0.7 s, but every delivery of a later part prolongs that to 2.1 s. That is meant for a backlog, and probably explains the third row.
- A probe of a silent source would let each tier subscribe elsewhere while the publisher is still moving. Today each waits for an announcement, and then a round trip.
- `SILENCE_TIMEOUT` (450 ms), which starts a search, is still a constant in the viewer, as are the relay's timeouts for starvation and for asking the publisher.
