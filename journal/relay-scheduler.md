# Relay feeds on the shared scheduler

**Problem.** A relay chose sources and repaired holes with its own rules, which had grown one fault at a time: a repair
budget, a timeout backoff, queue probes and source trials. Viewers solved the same problem with different ones.

**Decision.** A feed's `Fetcher` gives its upstreams to the scheduler that viewers use, and pays for hedges from the
[retry budget](bounded-work.md). The old rules were removed in `daf29d3`. Without that payment, the scheduler made the
congestion test worse than the old rules did.

All figures are simulated.

## New against old

Paired, on 24 unseen seeds of each kind.

| | `diverse` | `busiest` |
|---|---|---|
| Latency spike, seeds better and worse | 6 and 8 | 7 and 6 |
| Violations, new and old | 0 and 1 | 0 and 0 |

Relay CPU is about 3% lower. The p99 in ms of the fixed scenarios, new and old: eclipse 1,034 and 1,229, churn 1,063 and
1,077, unequal relays 1,006 and 1,014. The gain is one mechanism instead of two, not speed.

## Ablations

Each rule was switched off alone, on 20 paired seeds, after the rewrite.

| Without | Effect | Decision |
|---|---|---|
| The short trial of a nearer source | 2 seeds better, 6 worse | Kept |
| Discounting bursts in admission, and loads by failure domain | p99 from 1,327 to 1,450 ms, and one violation | Kept |
| Shedding | Outages: 3 seeds better, 6 worse | Kept |
| `Regroup` | Overhead from 1.15 to 1.16; otherwise no change | Kept: these scenarios are too small to need it |
| Five small rules together: small parents, missed challenges, failing upstreams, referral to substitutes, requests to the publisher | No change in `diverse` or `busiest`. In `ingest`, the worst cohort was worse on 11 seeds and better on 2 | Kept; not ablated singly |
| The dial budget | Not exercised | Kept |

## Size

Without fork detection, which was replaced separately, `live/` went from 163 constants to 125, plus 11 in `budget.rs`.
The goal of half was missed. It grew from 6,065 lines to about 6,700, which now include renditions and admission.
Its import cycle is gone.
