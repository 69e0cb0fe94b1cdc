# Hedges and trials flood a slow link

**Found** by a model tester of [the faster failover](silent-sources.md), on real processes and without any fault. Viewers on links of 1.5 Mbit/s watched 0.99 Mbit/s with a keyframe of 100 kB every 2 s. Their links were full of duplicates.

**Cause.** Two parts in one read marked a link as fast for good, so each keyframe's transfer counted as a silent source. And a standby's headers pass the queued payloads on such a link, so it always seemed earlier and got trials.

**Fix.** A backlog of 300 ms or more that arrives at under three times real time refutes a fast link, and only a fast link has trials. Test: `slow_backlog_refutes_two_parts_in_one_read`.

Real, the mean share of the stream that 30 viewers played in six runs, with as many of c4f6bfad beside them. A viewer's share varies by about 0.2.

| Build | Share | c4f6bfad beside it |
|---|---|---|
| Before the faster failover | 0.79 | 0.78 |
| With it | 0.61 | 0.83 |
| With it, but no link counts as fast and none has trials | 0.75 | 0.78 |
| **With the fix** | 0.73 | 0.76 |

Correcting only the test for a fast link gained nothing in a run of five viewers.

**Cost.** Simulated, the worst cohort's p99 of `raid.toml` in ms, on the unseen seeds 8801 to 8810. The fix loses three seeds, and with them the goal of eight.
A backlog that a busy relay sends slowly probably refutes a fast link too, until the next backlog. That was not traced.

| Build | Seeds | At most 500 |
|---|---|---|
| c4f6bfad | 430, 502, 416, 514, 651, 582, 465, 459, 532, 424 | 5 |
| c9b5ab09, before the fix | 371, 463, 406, 434, 489, 453, 434, 426, 446, 403 | 10 |
| With the fix | 389, 442, 412, 520, 639, 467, 506, 428, 473, 401 | 7 |

[slow-links.md](slow-links.md) traces that cost, and replaces this fix and its test.
