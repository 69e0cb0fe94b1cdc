# Unlike scenarios and paired sweeps

**Problem.** 0.4.0 was tuned on one network, and its worst cohort on other networks ranged from 0.8 s to infinite. A change also had no cheap test: two single runs differ by more than most changes do.

`gust-lab explore --kind diverse` draws five regions, relays whose sizes differ up to a hundredfold, streams of 0.25 to 8 Mbit/s, up to a fifth of colluders, and a fault inside a raid, with three to six times the capacity needed. `--baseline` runs another build on the same seeds and counts the seeds that moved by over 5%. The baseline is a program and not a switch, so old rules need not stay in the code, and its reports are cached.

The networks are small, about 35 relays and 500 viewers, so that a seed takes seconds. The price: raiders are up to two thirds of the audience, so cold joins decide the p99 far more than in `gusthaven`.

## Against 0.4.0

Simulated, e23d6c8 against 0.4.0's product code under the same CPU costs, on seeds from 70,000 that nobody had tuned on. Both have random bootstrap lists. Only the new build spreads shards, and each is judged by its own checker.

| | `diverse`, 20 seeds: new, old | `faults`, 100 seeds: new, old |
|---|---|---|
| Median p99, ms | 1,376, 1,507 | 1,253, 1,188 |
| Median worst cohort, ms | 1,942, 2,040 | 1,630, 1,540 |
| Seeds with a cohort over 1 s | 19, 20 | 82, 81 |
| Seeds with an infinite cohort | 4, 3 | 17, 15 |
| Seeds with any P5b breach | 4, 2 | 14, 14 |
| Seeds with a violation | 0, 0 | 0, 4 |
| Median relay CPU, s/GB | 7.2, 8.4 | 14.4, 19.3 |

CPU fell in 113 of 120 seeds. Latency and brief outages did not move, and the goals of 1 s for the worst cohort and of breaches in under 2% of seeds are missed by far.

The sweeps did find a wrong answer that no test had: in 6 of 100 seeds a viewer took its manifest from a part that was still waiting, and released sliced payloads as media.

## One test network

The live, control and archive tests now share `gust-testnet`. That removed three copies of the routing but added 43 lines in all. The publisher's, viewer's and fetcher's harnesses script relays around one client, each with its own timers or bandwidth model, so we left them.
