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

After a pause of 1.2 s the full timeout applies again. Without that, every relay hedged the first part of a broadcast.
