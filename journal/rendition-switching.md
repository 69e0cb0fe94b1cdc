# Choosing a rendition

## Problem

A live stream arrives at its own rate, so its throughput says nothing about spare capacity. A player
has well under a second of buffer, so buffer-based rules react too late. Figures are simulated unless marked.

## Decisions

| Question | Choice | Why |
|---|---|---|
| Join | At a low rendition | The manifest is not known yet, and any link carries it |
| Step up | Download a higher rendition beside the playing one, and switch at its keyframe | A failed attempt costs no gap |
| Step down | When delay grows and the measured rate lacks headroom; at once if it is below the rendition's | Waiting for a keyframe at the old rate takes seconds on a link that has shrunk |
| Two relays miss a deadline | Step down, unless they answered promptly; then after a third | Always waiting for a third raised the time not live in `renditions.toml` from 0.087% to 0.123%. Never waiting let two withholding relays force a gap |
| A relay advises a step down | At a keyframe, if it is the source and delivers. Otherwise only after a stall | Advice in place of parts is a refusal by that relay |
| Which manifest describes a part? | The one that its own header names | Taking the newest to arrive released earlier parts with their slice framing, in 6 of 100 generated scenarios |

## Slow sources

In `slow-sources.toml` the busiest fifth of the relays send 1 Mbit/s. A viewer tried one standby, which
was often a colluder too, and then stayed low. Seeds 100 to 111, which the changes were tuned on:

| Cumulative change | Highest rendition, from 15 s after the attack |
|---|---|
| None | 84.5% |
| Try three relays that have not lately supplied, control links included, then one a minute | 88.8% |
| Ignore advice to move for 8 s after a trial, and count only trials that began | 97.5% |

Honest relays had sent viewers back to the colluders, which win any trial at a low rendition. The cost:
time not live in the attack's first 40 s rose from 0.32% to 0.40%. It is the gap of a step down, since
two slow relays look like a slow link.

## Fewer gaps

`renditions.toml`, the same seeds. Many steps down followed a step up that the link barely failed to
carry. Differences of 0.02 are within the noise.

| Cumulative change | Time not live | Seeds that pass |
|---|---|---|
| None | 0.145% | 2 |
| Trials, and the faster step down below | 0.162% | 1 |
| Wait for a keyframe while the link carries the rendition; a failed step up explains a miss | 0.132% | 3 |
| End an overlap that exceeds the delivery rate; ignore advice after a trial | 0.087% | 9 |
| Use the lower of two successive rates | 0.083% | 10 |
| Late parts that arrive in bursts mean a late streamer | 0.075% | 11 |

Before the last change, a real encoder that was short of CPU sent viewers on loopback to audio alone.

## A shrinking link in a browser

Real processes on a shared machine, `npm --prefix web run bench-renditions`. A drop from 20 to
1.5 Mbit/s froze the picture for up to 1.5 s. Traces showed three causes:

- The race between two relays was timed by a round trip that the queue had inflated: about 200 ms.
- The new push began with up to 290 ms of parts before the keyframe. `Start::KeyframeFrom` omits them.
- Chromium waited for 1.5 s of audio after a switch without a gap. The player now seeks there too.

Afterwards the longest freeze was 0.21 to 0.62 s in nine drops of ten, and 1.15 s in one. Full quality
returned in 5.4 to 8.8 s, against 4.0 to 6.2 s before. Five minutes at 1.5 Mbit/s were live throughout,
but a step up against the delivery rate froze the picture for up to 1.3 s each minute. It is now tried
every four minutes.

## What remains

- The scheduler samples a rate only from parts that were announced earlier or came quickly. A new source
  on a slow link can therefore look fast. The viewer then tries the highest rendition, which caused the
  freeze of 1.15 s. Sampling every part after the first of a capture time is untried.
- Stepping up is cautious. With half the capacity, 2% of the parts play in the highest rendition and 75%
  in the lowest.
- A late streamer is recognised only if each fragment has several parts.

## Lossy links

`mobile.toml` cut to 50 s and 80 viewers, at 50 ms parts. Only 63% of the parts played at the best rendition that the link carried. The guess was false steps down. A log of every decision
showed none. On links of 40 Mbit/s, viewers declined a step up 677 times because it did not fit the measured rate, and gave up 38 of 114 steps.

A part sampled the rate if it had been announced before the previous one arrived. A source that trails its standby by more than a part always meets that test, so the sample was the stream's own rate.

| Cumulative change, one seed | 40 Mbit/s | 12 Mbit/s | 5 Mbit/s |
|---|---|---|---|
| None | 62% | 48% | 67% |
| A sample needs a delay beyond the source's usual lateness | 84% | 74% | 84% |
| A step up survives a delay of under 100 ms, and an overdue push for a round trip and 300 ms | 91% | 79% | 88% |

Ending an overlap for its rate only while parts stay late then took the mixed links to 90%, at both 50 and 200 ms parts. Most of the rest is the two steps after a join.

**The cost.** The latency p99 rose from 700 to 1,000 ms. Three times the packets are lost three times as often, and a step up that fails does so later.
A first step up against the measured rate gave 93% and 1,090 ms, and was not kept: it freezes the picture once on every slow link.
