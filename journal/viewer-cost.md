# What a viewer's other connections cost

**Goal.** Three times nginx's viewers on a core, counting all of a viewer's connections. **Missed:** 1.8 to 2.1 over 16 s, at c4f6bfad. The changes below are too small to show in whole runs here.

All figures are from real processes: `gust-lab compare` with 1,000 viewers, on five vCPUs of a shared AMD EPYC VM with a load average of 40 to 90. Runs differ by up to half.
Three alternating runs with `--seconds 16` gave 0.95, 1.54 and 1.12 CPU-s/GB, beside nginx's 2.01, 2.83 and 2.39.

## The default window measures the joins

This bears on the open question of [relay-cost.md](relay-cost.md#a-viewers-other-connections-cost-more-than-at-5733399f-open). The five relays' counters in one run, a second:

| Seconds | Parts | Headers | Requests for relays | Subscriptions | Checkpoints | CPU, ms |
|---|---|---|---|---|---|---|
| 2 to 4 | 5,260 | 7,700 | 1,090 | 1,230 | 0 | 523 |
| 4 to 6 | 5,280 | 2,990 | 1,200 | 180 | 1,630 | 397 |
| 6 to 8 | 5,020 | 1,030 | 500 | 0 | 300 | 199 |
| 8 to 18 | 5,020 | 1,020 | 110 | 0 | 630 | 197 |

A join counts as finished at its first play, within about 2 s. But introducers that say `Crowded` delay the other dials, all five relays carry the channel and so announce to each joiner, and thinning
starts 2 s after that. The default window of 4 s begins 2 s after the last first play. In the steady state a viewer costs 0.79 CPU-s/GB, which is about 2.5 times the viewers of nginx's best run.
The harness was left as it is, so that figures stay comparable.

## The steady state

| ms of CPU a second | | How we knew |
|---|---|---|
| One relay, one connection for each viewer | 130 | The case `gust` |
| Four more relays that ingest, verify and store the channel | Up to 30 | Five relays with five viewers take 38 |
| Checkpoints, 600 a second | 8 | The seconds with and without them |
| Pings and answers, 200 a second | 5 | The same |
| The standby's header a segment | About 24 | The remainder |
| **All** | 197 | |

In a profile, `sendto` with the receiver's TCP is 51%, AES-GCM 14% and other user code 24%, in which no function exceeds 2%.

## Attempts

| Attempt | Result | Decision |
|---|---|---|
| The periodic ping goes in the same write as a checkpoint | Saves one of four reads on the control links, about 1% (calculated) | Kept |
| [One overlay probe a second](idle-messages.md#digests-one-probe-a-second) | Five relays receive 10 digests a second in place of 40 | Kept |
| Prefetch the next three connections' state during each write | The three functions that waited for it fell from 2.8% of the samples, and the prefetches took 1.3%. The case `gust`: 0.64, 0.65, 0.63, 0.60 against 0.64, 0.77, 0.59, 0.65 | Rejected: about 1.5%, for unsafe code in the relay |

## What stands in the way

Three times nginx's best run is 167 ms a second. One connection and the five relays' own work take up to 160, so nearly all of the other 37 would have to go. The checkpoints are the guarantee of fork detection.
The standby's header is how a viewer knows that it can fail over, and `ACTIVITY_DURATION` expects one a second. Sending it every few seconds is the largest step left, at most 10%, and was not tried.
