# Backup copies while a new push home is unproven

**Problem.** On `raid.toml` the worst cohort's p99 was 1,233 ms in the median of ten seeds. Nearly all late parts followed the loss of two homes in mid-raid.

All figures are simulated. "Mini" is `raid.toml` cut to three channels, 180 viewers and 20 s, with the same relays, colluders and crash. It takes 4 s of CPU
where the whole takes 150. Its measure is the share of the raiders' parts that are later than 500 ms. About 5% there corresponds to 1% in the whole.

## Where the time went

The routes and publisher traces of 14 seeds of Mini:

| Cause | The publisher held the parts for |
|---|---|
| The crash takes the nearest honest homes, since they acknowledge first. The nearest survivor is therefore malicious far more often than one time in five, and each took 800 ms to rule out | 0.9 to 1.9 s |
| The first home to answer a ping became the primary even if it was suspected. A better one replaced it 40 ms later, and was not sent the backlog | 0.9 to 1.0 s |
| Pings and copies use up the budget of messages, so the other homes got no headers and requested nothing | Part of both |
| An honest survivor | 0.12 to 0.16 s |

The earlier guess, that a home postpones its request for a skipped part to 2.1 s, was true but rare. Only deliveries of earlier parts postpone it now.

## Attempts

Mini, seeds 1 to 20, which were used for tuning. Each row replaces the one before.

| Design | Late parts, mean |
|---|---|
| Before | 9.5% |
| A new primary must forward within two round trips and 100 ms, and its successor gets the backlog | 6.7% |
| Up to three homes get the backlog, and each new part once they could have acknowledged the primary's copy | 7.3% |
| The same, with copies allowed to queue on the uplink, and no scores from parts with several recipients or from a joining home | 4.7% |
| **The copy leaves when the primary's would have arrived, and an acknowledgement within a round trip of it proves the primary** | 4.3%, and 4.5% as committed |

- The short deadline missed honest homes whose first part was a keyframe or lost a packet. Each false miss restarted slow start elsewhere.
- Copies at first trickled out at one for each new part. The estimate of the uplink added 5 ms to each upload, which halves it for a part of 12 KB.
- A substitute's acknowledgements of its backlog counted as samples of forwarding. They made a working primary look 1.5 s slow, and the push moved four times.
- A copy timed from the upload raced the primary's own on narrow uplinks, so honest primaries were never proved. It is timed from the primary's acknowledgement.
- Substitutes as backups made overloaded homes cost 1.6 copies. So did backups while all homes forward slowly. Both are excluded.

## Each change by itself

Mini, unseen seeds 101 to 110.

| | Late parts, mean | Worst seed |
|---|---|---|
| Everything | 3.9% | 6.5% |
| Without backup copies | 9.0% | 24.7% |
| With the old estimate of the uplink | 4.7% | 15.5% |
| A home drops its new source at the first backup copy | 3.6% | 5.6% |
| Later deliveries postpone a request, as before | 4.0% | 6.5% |
| A joining home's acknowledgements count; no copies after a voluntary move | Identical runs | |

The fourth row was repeated on seeds 111 to 130: 3.1% either way. Keeping the source only lowers the streamer's traffic there, from 1.031 to 1.021 times.
The last two rows fix cases that were traced on the tuning seeds, and these seeds show no gain for them.

On seeds 101 to 120, all changes together take the late parts from 10.8 to 3.6%, the overhead from 1.339 to 1.316, and the live share from 99.77 to 99.99%. The streamer's
traffic grows 1.05 times in the raid instead of 1.02, and at most 1.26 instead of 1.24.

**The cost.** If all five homes stop forwarding together, the scripted test takes 1,927 ms instead of 1,627. Three homes now fail as one, and the last then has a whole turn.

## The whole of `raid.toml`

Seeds 911 to 920, with the changes of 8bbf0fa3 on a slightly earlier base. The worst cohort's p99 is 453, 465, 520, 561, 594, 602, 836, 1,036, 1,188 and 1,819 ms. **The goal of 500 ms is met on two.** What limits it:

| Limit | Size |
|---|---|
| An honest failover: capture 50 ms, detection 150, then a request and slow start on each of two or three cold hops | The first parts take 550 to 900 ms |
| Joins | 0.3 to 0.5% of the raiders' parts, of the 1% allowed |
| A viewer whose source and standby both died searches after 500 ms, then dials, subscribes to headers and only then to parts | 0.9 to 1.9 s |
| The cohort of earlier viewers is one or two viewers, so one such search sets the figure | |
| If no surviving home forwards, a substitute is dialled only after 1.2 s of silence or two suspicions | 1.5 to 1.8 s, on seed 916 |

A probe of a silent source was worked through and not built. It needs a timeout and a round trip, by when the new primary's announcement has arrived. It would help only
the viewers that lose both links. Dialling a substitute at the first unanswered ping is untried.

`explore --kind diverse`, seeds 930000 to 930009, has no violation. Its worst cohorts have 623, 643, 684, 803, 889, 987, 1,196, 1,434 and 2,023 ms, and one is infinite. Three meet 700 ms,
against two before and a goal of nine. `--diagnose` divides the slowest 1% of each seed's parts, in milliseconds:

| Seed | Faults beside the raid and clock steps | Worst cohort p99 | Slowest 1%, mean | Capture and propagation | Queues and slow start | Held until requested | Held for an earlier part |
|---|---|---|---|---|---|---|---|
| 930000 | malicious, pause, crash | 889 | 913 | 246 | 344 | 144 | 130 |
| 930001 | malicious | 684 | 677 | 244 | 206 | 29 | 177 |
| 930002 | crash | 987 | 946 | 244 | 496 | 93 | 88 |
| 930003 | None | 643 | 707 | 338 | 202 | 26 | 118 |
| 930004 | partition | 1434 | 2753 | 251 | 461 | 2029 | 0 |
| 930005 | malicious | 623 | 536 | 229 | 169 | 22 | 88 |
| 930006 | malicious, crash, pause | 1196 | 1179 | 225 | 414 | 180 | 309 |
| 930007 | None | 803 | 672 | 218 | 302 | 22 | 90 |
| 930008 | malicious, crash | 2023 | 1771 | 276 | 1024 | 296 | 100 |
| 930009 | partition | infinite | 3528 | 255 | 1347 | 1830 | 49 |

Capture and propagation take a third to a half of the goal. In both partitions, parts mostly wait about 2 s until a failover requests them.
Queues and slow start are the largest remaining stage on the other eight seeds: 170 to 300 ms where no relay stops, and
340 to 1,020 ms after a crash. Which of the queues fills was not traced.

## Shards on the same uplink

A publisher whose homes spread no block uploaded four shards at once, which left the live parts a fifth of its uplink. Each shard now waits until the uplink is idle by the
estimate above. With homes that never spread, 120 KB/s and an uplink of six times that, the p99 after the first play fell from 1,171-1,360 ms to 424-514 ms on five seeds.
