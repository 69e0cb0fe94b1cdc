# Headers and acknowledgements on a cadence

**Problem.** Every part caused 23 headers and 5 to 6 acknowledgements among a channel's homes: 114 and 30 a channel-second at 200 ms parts, and four
to six times that at the new part length. The headers between homes matter only if the home that has the publisher's copy withholds it from some.

## Options

| Option | Finding | Decision |
|---|---|---|
| Batch every header for 100 ms (until now) | Merges writes only if a link carries several channels. At the target it carries one. A late header is no sample of lateness | Removed |
| Send the newest header on a wall-clock timer | Each tier would sample the samples of the last, and no two relays would announce the same part | Not built |
| Select headers by capture time, and send them at once | Every node selects the same ones, and each is still a sample of lateness | **Chosen**: 200 ms, and 100 ms for a viewer's standby, whose header starts a failover |
| The same for child relays | A relay that fetches no parts would see each header as the end of a chain, and offer two a second to the witnesses in place of one in five seconds | Rejected. They get every header, or ask for one a segment |
| A relay thins its standbys while its source is punctual, as a viewer does | Homes exchange 16 headers a second at any part length | **Chosen** |
| Delay every acknowledgement | The publisher times them, so each deadline would grow by the interval | Rejected |
| Acknowledge runs, at once for a part that the publisher uploaded or announced | The publisher's headers set the rate, and its samples stay exact. Six a second from a home | **Chosen** |

## Results

Real processes, `gust-lab bench --viewers 10` at 200 ms parts: relays receive 51 headers a channel-second. The publisher sends 20, the homes 16, and the rest
serve its probe and the viewers. [coalescing.md](coalescing.md) has the CPU time.

Simulated, `gust-lab explore` against 8f5a90da on unseen seeds at 200 ms parts: the geometric mean of the change in percent, with its standard error. The
rows marked * include the rarer digests of [idle-messages.md](idle-messages.md).

| Kind, count, first seed | Thinning | p99 | Worst cohort | p99 after first play | Relay CPU |
|---|---|---|---|---|---|
| `ingest`, 20, 771000 | All relays | +1.3 ± 1.7 | +2.9 ± 2.3 | +1.1 ± 1.9 | -11.0 |
| `busiest`, 20, 771000 | All relays | +4.4 ± 2.2 | -0.5 ± 2.4 | **+6.6 ± 3.0** | -10.5 |
| The same * | None | +2.3 ± 2.2 | +0.2 ± 1.9 | +2.6 ± 2.8 | -7.4 |
| The same * | Homes only | +0.9 ± 2.6 | +0.1 ± 2.5 | +0.3 ± 3.7 | -11.8 |
| `busiest`, 36, 772000 * | Homes only | +2.0 ± 2.3 | +1.9 ± 2.9 | +1.9 ± 3.0 | -11.2 |
| The same * | All relays | -0.1 ± 2.1 | +1.6 ± 3.0 | -0.9 ± 3.0 | -12.6 |

The second row looked like a loss, and we blamed the thinning by relays that are no homes. Fresh seeds did not repeat it. A loss of 2% is neither shown nor excluded.
Three of the 76 seeds miss the live share of 99.9%, against one before: 771006 (99.87%) and 772010 (99.75%) are new, and were not diagnosed.

## A fault that the batch had hidden

A publisher's first parts arrive in a burst. The other homes asked for a push from the newest keyframe, and then requested the skipped parts from whichever home had
announced a later one. The batch's 100 ms had kept those announcements back until the request had gone to the right home. Without it the homes asked each other for parts
that none had, and the publisher uploaded 5% more in the first 40 s. A home now starts its push at the first header that it sees.
