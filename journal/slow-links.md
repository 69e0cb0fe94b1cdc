# Viewers on slow links

**Problem.** On a link of 1.5 times the stream, with a keyframe of 100 kB every 2 s, viewers played about three quarters of the stream although no relay failed. A model tester found it
([bug-trials-flood-a-slow-link.md](bug-trials-flood-a-slow-link.md)). The first fix there cost `raid.toml` three of ten seeds.

## Causes

The lab got `keyframe_every` and `keyframe_factor`, and `scenarios/keyframes-on-slow-links.toml` then showed the bug. Traces of it, and logs of real viewers behind `tbf`, showed five causes.

- A push had at most 400 ms from a part's announcement, and a keyframe needs 530 ms. Each one was hedged, and its duplicate made the next part late.
- A join asked up to five relays for the same keyframe within 0.4 s.
- Right after a keyframe, the measured rate of the stream was up to 15 times too high, so a full link looked like a slow peer.
- A viewer that was behind searched for more relays, whose handshakes and headers took more of the link.
- The earlier fix took any run of back-to-back parts for a backlog. Large segments at the pace of their capture look the same on a fast link, which then lost its early failover. That was the cost in `raid.toml`.

**The simulator was wrong too.** A header that arrived during a large frame made that frame cross the downlink twice. Correcting it took the scenario from 36% to 17% not live, against about 25% on real links.
All figures below use the corrected model.

## The design

Only slowness is evidence, since TCP delivers many parts at once after a loss on any link. A link is slow once one large part, or a backlog of a second, has arrived at under three times the stream's rate.
It stays so for 10 s. A slow link gets no trials and no early hedges. Only the large part also extends deadlines.

Simulated, seeds 1 to 8, each row without one change. The rows are from a version in which a backlog extended deadlines too.

| Without | Not live | p99, ms | Overhead |
|---|---|---|---|
| Any change (seeds 1 to 4) | 17.2% | infinite | 1.91 |
| Nothing | 0 | 1,311 | 1.157 |
| A large part as evidence | 0.17% | 1,802 | 1.185 |
| An assumed 1 Mbit/s until the rate is known | 0.17% | 2,114 | 1.216 |
| The pause of 450 ms between a join's hedges | 0 | 1,516 | 1.202 |
| Replacing every connection that owes cancelled parts | 0 | 1,671 | 1.160 |
| No search while the link is the limit | 0 | 1,466 | 1.165 |
| The last three together, and time for a competing keyframe | 0.78% | infinite | 1.264 |

Real, the tester's script: all 30 viewers of six runs with keyframes, and all 20 of four runs with equal frames, played at least 97% of the stream. Ten viewers of the build before played 32 to 103%, with a mean of 77%.

## What failed

| Attempt | Result |
|---|---|
| Judging the link by the latest run of parts that arrive faster than their capture | 0.04% not live in the simulator, but real viewers played 48 to 105%. A real full link loses packets, so parts arrive in bursts after stalls of 300 to 450 ms, and the verdict flipped several times a second |
| A backlog at the stream's own rate as evidence | A source that trails the others on a fast link was never replaced |
| Longer deadlines after any slow backlog | Lost packets on long paths look the same: 0.012% not live against 0.001% on 32 seeds of the lossy path with colluders |
| One hedge at a time on a slow link | No effect |
| Leaving the first keyframe out of the rate | The next one doubled the estimate for a second |

**Cost.** A colluder that sends large parts slowly earns about a second more before it is hedged. A join whose first two sources both withhold asks a third up to 300 ms later.

## A step up in quality

A hedge during the overlap of two renditions asked a second relay for the higher one, on the link that it was overloading. One seed in 16 of `steady-slow-links` lost 3.6 s by that.
No peer is asked now until the overdue push has ended the step up, and none of 24 seeds had an outage.
A later draw showed a second cause: after any earlier refusal of a step up, a failed one left the higher rendition's parts in flight. The connection is now replaced unless that same step was refused.

## The loss of all five homes

`known-issues/slow-link-failover` kills the six busiest relays, which were all five homes in each of the four seeds that we traced. Its stalls are mostly not the viewer's.

| Cause | Change | Not live, 24 seeds |
|---|---|---|
| The publisher refused a substitute the last parts that the dead homes had acknowledged, so every viewer had a hole | It serves a part whose holders are all silent | 0.38 to 0.19% |
| A new feed pushed the backlog that one viewer had asked for to the others too, ahead of their own start | It sends a viewer nothing before its start | 0.63 to 0.48%, on another build |

Seeds range from 0 to 4.5%, so both differences are near the noise, and the traces are the evidence. **It stays open.** The publisher needs 1.1 s to tell five dead homes from its own uplink, and 0.3 s to reach substitutes.
On seed 11 it waited 1.3 s more after they had accepted. Relays then need up to 1.5 s to find the substitute and leave slow start. A link of 1.5 times the stream cannot regain those 3 to 4 s before the limit of 5 s.

## Backup copies to starved homes

The corrected model drew new runs, and one of the 24 seeds of `sudden_cpu_starvation_stalls_no_viewer` failed. In its trace the publisher sent every part to three starved homes for over a second.
It now sends no backup copies while three homes ask for long parts. On 96 seeds, the time not live fell from 0.007 to 0.004%. Two of those seeds miss 99.9% either way.

## Two regressions of the first version

Both were found in scenarios whose expected failures went on failing, by comparing their figures.

- Any late part renewed the verdict of a slow link. On long lossy paths the first large part of a join set it for good, and `withholding-homes` went from 1.3% to 4.2% not live. Each verdict now lasts 10 s from its own
  evidence, and allows for a late request and one lost packet. That scenario has 1.8% on eight seeds, against 1.3% before any change.
- The corrected model let small packets postpone a queued frame that was longer than a part. Established viewers of `small-relays` went from 2% to 51% not live, and are back at 3%.
