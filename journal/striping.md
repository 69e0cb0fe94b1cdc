# One push parent, or parts striped over several

## Problem

A relay subscribes to three parents. Either one pushes every part and two send headers, or each
pushes every third part. Striping should spread load and keep all three TCP windows open for a
failover. One parent should give the lowest delay, since every part takes the fastest path.

## What was built

Commit `89e1895` stripes parts over up to three parents whose expected delay is under 150 ms. A parent
that fails loses its stripe, and with fewer than two good parents the relay falls back to one. Homes
are not striped. The next commit removes it.

## Measurements

Simulated, same seeds. "Scale model" is `gusthaven-60.toml` cut to 40 s, without rewind and audit.
Cells show seeds 1 / 3 / 4, times in ms.

| Scenario | Design | Latency p50 | Latency p99 | Worst cohort p99 | Join p99 | Overhead |
|---|---|---|---|---|---|---|
| `raid.toml` | one parent | 362 / 354 / 354 | 840 / 1,044 / 815 | 1,130 / 1,483 / 1,065 | 1,393 / 1,343 / 1,343 | 1.082 / 1.084 / 1.090 |
| | striped | 367 / 356 / 360 | 819 / 729 / 815 | 1,073 / 926 / 1,073 | 1,556 / 1,401 / 1,303 | 1.095 / 1.088 / 1.096 |
| Scale model | one parent | 401 / 389 / 403 | 1,139 / 1,106 / 1,270 | 1,434 / 1,475 / 2,179 | 2,007 / 1,843 / 2,556 | 1.112 / 1.089 / 1.091 |
| | striped | 418 / 403 / 428 | 1,212 / 1,294 / 1,335 | 1,458 / 2,114 / 2,073 | 2,195 / 1,868 / 2,507 | 1.135 / 1.103 / 1.096 |

Seed 3 of the scale model broke the 5 s outage bound with both designs.

## Choice

One parent. Its median and overhead are better in all six pairs, and its p99 is better in all
three at the target's load. Striping had the better tail on the lightly loaded network, clearly so
in one seed of three. A likely reason for its loss under load: viewers play in order, so each waits
for the slowest of three paths, and a relay is exposed to three parents that may turn.
