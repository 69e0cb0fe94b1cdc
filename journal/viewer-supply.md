# How a viewer gets its parts

Figures are simulated unless marked, from one run of each seed.

**Problem.** The viewer had one source and replaced it by the next standby, which pushed everything from the first missing part. Each malicious or full relay cost a timeout and left a backlog on the viewer's link. In `gusthaven-60`, session 9211 changed source nine times in 9 s. The full scenario had 5,365 such outages.

**Choice.** Delivery and the choice of source are now separate. Missing parts are requested, at most three from a relay that has not delivered lately. A relay earns the push by delivering one, and pushes from its head. The search widens with the wait. [docs/failover.md](../docs/failover.md) has the rules.

| `gusthaven-60`, seed 1, relays as at 777813a | Latency p99, ms | Worst cohort | Join p99 | Longest outage, s | Overhead |
|---|---|---|---|---|---|
| Serial failover | 1,057 | 1,368 | 1,917 | 9.0 | 1.105 |
| Earned push, backlog striped over all announcers | 795 | 885 | 1,729 | 3.4 | 1.125 |
| One probe, and one more for each failure (86f6d6b) | 803 | 893 | 1,655 | 3.6 | 1.124 |

Striping gained nothing here and was worse than the old design on slow links (below), so it went.

With the relays' own changes ([full-scale.md](full-scale.md)), at d0f1c24 unless stated, every property holds:

| Scenario, seed | Latency p99, ms | Worst cohort | Join p99 | Longest outage, s | Slowest join, s |
|---|---|---|---|---|---|
| `gusthaven-60`, 1 | 696 | 774 | 1,393 | 1.0 | 2.1 |
| `gusthaven-60`, 4 | 758 | 983 | 1,614 | 0.6 | 2.3 |
| `gusthaven-600`, 2, at 49eb4ea | 758 | 1,139 | 1,671 | 3.6 | 3.5 |
| `gusthaven-600`, 3 | 717 | 815 | 1,589 | 2.4 | 3.0 |

The nine small scenarios pass on their own seeds and on 31 and 32. `eclipse` passed on real processes at 49eb4ea, once, on a shared machine. Of 150 generated scenarios with every property judged, 64 and 90 have outages of 5.5 s; both overlap an eclipse with another network fault.

The bound is not absolute. Each round costs about three round trips, and a relay that withholds looks like one in TCP slow start for that long. No search helps while every honest relay is full.

## Constants

Seed 2 of `gusthaven-60` runs out of capacity after the crash, and any change moves its tail widely. Only the duplicate bytes (to 38 s, of about 135 GB) are a usable signal.

| One change | Latency p99, ms | Duplicates in joins / repairs / trials, MB | Kept |
|---|---|---|---|
| None | 1,442 | 688 / 1,537 / 1,181 | |
| No second request to a much nearer relay | 1,458 | 461 / 1,667 / 1,304 | No |
| Trial from 200 ms of gain instead of 120 | 1,434 | 660 / 1,848 / 337 | 170 ms |
| Five dials at a join instead of three | 1,163 | 696 / 1,406 / 1,200 | No: within the noise |
| Silent source gets 300 ms instead of 120 | 1,155 | 682 / 1,421 / 1,206 | 200 ms |
| Timeout 450 ms instead of 300 | 1,360 | 656 / 1,317 / 1,532 | No |

## A link of 1.5 times the stream's rate

Every second request competes with the first, so one spurious timeout causes the next. Workload A is that of [viewer-faults.md](viewer-faults.md): 60 of 500 viewers on such links, and two relays losing power.

| Workload A, each row adding to the last | Seeds | Live share, % | Longest outage, s |
|---|---|---|---|
| Serial failover | 1 | 99.77 | 8.6 |
| Striping | 1 / 2 | 99.64 / 99.56 | 16.0 |
| Probes; no timeout while the link is busy | 1 / 2 | 99.96 / 99.93 | 8.6 |
| One rate for all suppliers together | 1 / 2 | 100 / 99.94 | 3.6 |
| 36c2708, on seeds not seen before | 4 / 5 / 6 | 99.81 / 99.90 / 99.83 | 8.5 |
| No trial with parts outstanding; backlog requested before the push; duplicate senders closed | 4 / 5 / 6 | 100 / 100 / 99.997 | 0.6 |

Workload B, in `crates/gust-lab/tests/lab/viewer_paths.rs`, has 60 of 80 viewers on such links. One skip fails its live share of 99.9%.

| Workload B, each row adding to the last | Mean live share, % | Seeds that fail |
|---|---|---|
| As above | 99.31 | 16 of 16 |
| A replaced source's queued parts do not earn it the push again | 99.63 | 14 of 16 |
| A lead over the lowest rate carries over, up to 300 ms | 99.69 | 13 of 16 |
| A supplier's first part after a failure restarts that measure | 99.73 | 14 of 16 |
| No new probe beside a relay that is delivering | 99.81 | 10 of 16 |
| Round trip measured again at each subscription | 99.90 | 8 of 16 |
| A trial ends when it causes a backlog; a backlogged source is closed when replaced | 99.95 | 7 of 32 |
| Slack in proportion to the round trip | 99.97 | 5 of 32 |
| Source demoted before the backlog is assigned; 4 s for a new source to gain; round trip from the first part; skip to a held keyframe at 3.7 s | 99.994 | 1 of 64 |

These seeds guided the changes. Of 100 new seeds at d0f1c24, one fails, with a live share of 99.84% and outages of up to 1 s. Workload A passes on six of six new seeds.

Rejected: a trial only after 3 s without one prompt part (99.90 to 99.88, and a delaying relay stayed longer), more time for a request queued behind pushed parts (99.93 to 99.91), and a lowest rate of 112% with a lead of 600 ms (99.90 to 99.93, but scripted relays then held a viewer up for over 1.5 s).

## Long lossy paths

`raid.toml`'s relays with 500 viewers, 250 ms round trips, 1% loss, eight malicious relays and two losing power. Seed 1 had an outage of 5.6 s and a latency p99 of 2,212 ms; with probes, none and 1,958 ms. Of twelve later seeds, none had an outage over 4 s, but three missed the live share (98.80 to 99.72%). In the two that were traced, no relay that the viewers asked had the channel's parts for about 3 s. That is open.

## Faults found

| Found by | Fault | Fix |
|---|---|---|
| `gusthaven-60`, seed 2 | Outages of 30 s. With 30 headers waiting, the window evicted the header of each arriving part before the part was attached | The new header is never evicted |
| Full scenario | A viewer with honest bootstrap relays dialled colluder after colluder. Their referrals and `Regroup` advice refilled the honest referrer's list | Separate lists with weighted turns, links from three origins, and bootstrap relays are asked again |
| Full scenario | A relay served the probe and refused the backlog, for which the viewer waited up to 1.5 s | A refusal voids the latest requests |
| `gusthaven-600` | Each new keyframe restarted a join's timeout, so a stale source was kept for 3 s | The first announcement dates it |
| `gusthaven-600` | A player waited 4.4 s for one part that no relay had, then dropped the 3 s that it held | It skips to the first held keyframe |
| `eclipse`, seed 12 | A feed 6 s late kept its viewer: it delivered each probed part before the probe returned | A source that does not gain on a backlog is replaced without losing a probe |
| `eclipse`, real processes | Outages of 7 and 9 s. Suspected: dials to unreachable referrals spent the one budget of timeouts | Bootstrap relays and former sources have their own budget |
| Real processes | A pinned viewer played 4 s batches from the archive for up to 18 s after its relay's power loss. By the code, only the idle ping would have found the dead link | A starved viewer pings silent links |
| Real processes | Honest relays were reported for replays. A relay forwards a part whenever it first gets it | Only a part that the same relay pushed before, or a header that goes back, is reported |
| Real processes | A viewer short of CPU reported `live` up to 1.5 s too long | `Live` ends earlier by twice the recent lateness of its timers. A first, sudden stop cannot be covered: the process is not running |
| Generated scenario 1149 | `Live` began 225 ms early when a thief resumed a stalled broadcast | The margin after a stall also applies to a part that is due at once |

## Lossless viewers after an outage

Audit finding 28: on 26 machines, some were live only 5.2 to 6.9 s after all relays returned. In that
record three publishers had a push home after 1.6 to 1.8 s, and saved the oldest missed segment after
3.3 to 3.8 s. The slowest viewers took about 2 to 3 s more, then played the whole backlog at once.

| Cause | Change |
|---|---|
| The publisher's redial backoff had reached 2 s | 400 ms for the five homes, while no relay has accepted |
| The spool went newest first, and viewers need the oldest | One of the two offers carries first copies, oldest first |
| A fetch that missed closed its connections, and the next dialled them again | It polls on them until 5 s after the stream resumes, and stays open until the source has taken over |

Simulated, with five scripted relays at 180 ms and 11 upload times, from the upload to `live`:

| Viewer | Time |
|---|---|
| Before | 510 to 2,120 ms |
| Polling, but still releasing a shortened first segment, which forced a new fetch | 1,510 to 2,370 ms |
| Polling for the shortened segment too | 280 to 650 ms |

The gain of the publisher's two changes was not timed.
