# One replication queue

## Problem

A part could leave the publisher in five ways: the push, a resend after a failover, a hedge, a trial, and a copy that a home requested. Each had its own timers and limits ([publisher-failover.md](publisher-failover.md)). After an outage they all ran at once, and multiplied the load on relays that were recovering.

All figures are simulated. Latency is the viewers' p99 of a run, as the median and 90th percentile over seeds.

## Ablation of the old rules

Seeds 5000 to 5095, which no rule had been tuned on.

| Without | Effect |
|---|---|
| Hedges | Lossy network: 7 of 96 runs fail instead of 2 |
| Requested copies | Narrow uplink: 2 fail instead of none |
| Pings before a failover | Raid: 971 and 1,319 ms instead of 864 and 1,065 |
| Complaints, lateness, trials, returning to a home, moving to a nearer one, substitutes for starved homes | None measurable, alone or together |

## The queue

Each transfer has a deadline, for its acknowledgement and then for its forwarding. The oldest part without a live transfer goes to the best-scored home, and all further copies share one budget. A missed deadline raises the score, so failover is not a mechanism of its own. Overdue segments are offered from the spool by urgency, and draw spare copies from the same budget.

Seeds 8000 to 8047, unseen by both. The relays and viewers also changed between the two builds, so the comparison is not exact.

| Scenario | Failed runs, old | New | Latency in ms, old | New |
|---|---|---|---|---|
| Raid that loses the first relay | 0 | 0 | 860, 1,065 | 893, 1,237 |
| Slow homes | 0 | 0 | 872, 1,098 | 897, 1,245 |
| Narrow uplink | 1 | 0 | 819, 1,335 | 782, 1,753 |
| Lossy network | 1 | 3 | 2,277, 2,769 | 2,425, 3,277 |
| Partition | 1 | 2 | 1,139 | 1,204 |

**The queue is not faster, and its tails are somewhat worse.** It is kept because it bounds the work. The streamer's traffic in a raid grew at most 1.10 times, and 1.36 times with slow homes.

## What failed

- Without an estimate of the uplink, 8 of 48 narrow runs failed: copies filled the link and made further parts late.
- Counting upload time against a home made the push cycle through all of them.
- With suspicion left out of the score, the push went from one colluder to the next.
- Three retries a second were too few for a start. The budget is ten.
- Overloaded homes forward late, which looks like withholding. After 15 s of CPU starvation 23 of 30 channels suspected a home, and most kept up to four extra homes for ten minutes. Suspicions are now dropped if four links were slow at the time. Four colluders can feign that, and then keep only their delay score.
- After an outage, input that had been held back went out with four headers and up to three copies for each part: 1,632 messages in 10 s against a bound of 795. Stale parts now go once, and announcements are limited.
- Segments that the live edge skipped waited up to 5 s for receipts that could not come, which stalled lossless viewers. They are offered at once.

## One budget for messages

The queue bounded bytes, but not messages. Traces of the publishers over their bound on work showed four causes.

| Cause | Change |
|---|---|
| A raid adds 20 freshness answers a second, and each substitute five headers, to a healthy 27 messages | Everything but a part's first copy shares 30 messages a second. Headers other than a segment's last get what is left |
| Parts that were all 100 ms late caused five pings each | One round a second, until a deadline passes |
| A refused publisher verified the same advertisement at every redial | It compares it with the one that it dialled |
| Two colluding homes could have spent the new budget with challenges | Five answers a second for each home, down from twelve |

The worst publisher relative to its bound, simulated, on seeds 101 to 106, which were not used for tuning:

| Scenario | Messages, before | After | Signature checks, before | After |
|---|---|---|---|---|
| `viewers-over-cpu` | 0.96 to 1.20 | 0.83 to 0.92 | | |
| `channels-over-cpu` | 0.91 to 1.06 | 0.89 to 0.95 | 1.03 to 1.12 | 0.63 to 0.66 |
| `partition` | 0.93 to 1.05 | 0.85 to 0.93 | | |
| `raid` | 0.93 to 1.15 | 0.81 to 0.88 | | |

The changes were not measured apart. The cost is that homes hear of a withheld part later during a raid. The viewers' p99 in `raid` was 1 to 3% higher on five seeds, and 17% on one. On 18 unlike scenarios that pause the first relay inside a raid it was better on five and worse on four. Two of those missed their live share, against one before.
