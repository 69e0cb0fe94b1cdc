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
