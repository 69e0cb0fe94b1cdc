# Push failover on a narrow uplink

## Problem

The publisher uploads each part to one home. That home may crash, withhold or delay, and the uplink may carry only a few copies of the stream. Pushing to two homes all the time would double the upload and still fail when both are bad, so it was not built.

All figures are simulated. "Third home" is the time from a part's first push to its acknowledgement by a third home. "Copies" counts live part uploads per part.

## First design: follow the homes' requests

A home requests a part from the publisher if no other home supplied it in 300 ms. The publisher served each request and, after two, moved the push and resent the recent parts (commit a85c5da).

It passed its unit tests and was unstable in the simulator. The resent parts filled the uplink, headers on other connections overtook them, the homes requested the late parts, and that moved the push again. One streamer changed homes 11 times in 4 s.

## Second design: judge the push home by its own acknowledgements

A home acknowledges each payload, which separates two delays (commit 21d7415). Before the push home's acknowledgement, the delay may be the uplink's: it counts only while another home shows that it is alive, and the timeout doubles with each failover in a series. After it, the delay is the push home's, and 300 ms without a second holder moves the push.

| Scenario and seeds | Figure | First | Second |
|---|---|---|---|
| raid 1, 2, 3 | Third home, p99.9 | 903, 948, 1,494 ms | 626, 754, 716 ms |
| | Failovers | 49, 67, 55 | 23, 30, 29 |
| | Viewer latency, p99 | 918, 1,139, 950 ms | 807, 1,114, 852 ms |
| storage-loss 4, 5, 6 | Copies | 1.10, 1.04, 1.23 | 1.04, 1.03, 1.05 |
| | Viewer latency, p99 | 1,012, 729, 5,538 ms | 971, 709, 1,360 ms |

A variant that failed over on a timer alone was worse for the worst cohort (1,434, 1,843 and 1,466 ms on the raid seeds, against 1,090, 1,524 and 1,155 ms). The two nearest homes crash together there, and it chose the second one before any home had shown that it was alive.

## Three further faults

They appeared in variants of the raid with 20 channels and 120 viewers, one seed each. The figure is the share of viewer time that was live.

| Variant | Cause | Fix | Before | After |
|---|---|---|---|---|
| Uplink of twice the stream | Requested copies starved the push | Copies are clocked by their acknowledgements, recent parts first | 94.9% | 100% |
| A site cut off for 8 s | The same after the heal, at 90 parts a second, and a slow walk to substitutes | The same, and three dials per missing home | 99.71% | 99.97% |
| 32 kbit/s streams | The swap beat the publisher's header to a substitute, which then issued no receipts and was replaced in turn | A new substitute gets the header before the payload leaves | 71.0% | 100% on this seed; see Open |

Small parts are announced only if they have not spread after 200 ms. That cut headers per part from 4.4 to 1.0 at 32 kbit/s. While acknowledgements arrive late, the publisher also stops probing and stops replacing homes for late receipts.

## Homes with a slow link

`unequal.toml` caps two homes at 10 Mbit/s in mid-raid. They requested parts that had already spread, their requests replaced healthy push homes, and the push returned to them because a redial forgot their faults. Streamer growth, changes applied cumulatively:

| Change | Seed 8 | Seed 9 | Seed 10 | Seed 11 |
|---|---|---|---|---|
| None | 1.33 | 1.70 | 1.34 | 2.14 |
| A home that leaves a copy unacknowledged is ignored for 2 s | 1.27 | 1.68 | 1.27 | 2.54 |
| Fourth and fifth copies paced at one per 5 s | 1.22 | 1.66 | 1.12 | 2.09 |
| Slow for 30 s across redials, one trial copy at a time, last choice for the push (on a newer relay and link model) | 1.16 | 1.57 | | 1.57 |

Pacing every spare copy broke three outage tests, which expect five receipts soon after the heal. Only segments that live delivery saved are paced.

What remained were uploads of the three segments that pass before a substitute in a third domain is attached. A substitute now fetches them from the swarm, and gets no offer for 1.5 s.

| Seeds 6, 9, 11, 12 | Parts uploaded for storage | Streamer growth |
|---|---|---|
| Before | 15, 35, 30, 45 | 1.26, 1.28, 1.45, 1.88 |
| After | 5, 5, 0, 10 | 1.18, 1.22, 1.27, 1.52 |

On real processes, `leak-partition.toml` saved segments signed after the heal in 10.1 to 10.9 s, behind 20 s of backlog. The last nine segments are now offered newest first.

## One home's requests

Two requests in 3 s moved the push, even if one home sent both and four homes held the parts. In `gusthaven-60.toml` a malicious home thereby took the push from an honest one, 1.9 s after a failover. In `unequal.toml`, seed 12, two such requests started five failovers that ended at the original home.

The push now moves at once only if two homes request parts that at most two hold. Other requests must persist for 3 s, and then count as a fault of the requester too, so that it does not attract the push. The cost: each of three colluding homes keeps the push for about 4 s, while the other two get requested copies.

| `unequal.toml`, seed | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 |
|---|---|---|---|---|---|---|---|---|
| Streamer growth, before | 1.14 | 1.09 | 1.10 | 1.21 | 1.17 | 1.47 | 1.49 | 1.49 |
| After | 1.03 | 1.33 | 1.08 | 1.22 | 1.14 | 1.29 | 1.21 | 1.23 |
| Latency p99 in ms, before | 1,229 | 1,180 | 1,114 | 1,130 | 926 | 1,483 | 2,425 | 2,261 |
| After | 983 | 1,638 | 848 | 1,098 | 725 | 1,188 | 1,065 | 1,147 |

Seeds 7 and 13 passed P5b before and failed it after, at 99.82% and 99.89% live. With a later change to the viewer both pass, narrowly.

In both, a crash left only malicious homes, and the push visited each twice before it tried a substitute. Withholding now counts as three faults, so substitutes get their turn first. Live share rose from 99.914% to 99.956% on seed 7, and from 99.903% to 100% on seed 13. It stayed at 100% on the other six.

## Two crashed and two malicious homes

`smoke.toml` leaves one honest home in mid-raid, and broke the growth bound in some runs on real processes.

| Change, cumulative | Simulated growth | Real runs over 1.5 | Real growth |
|---|---|---|---|
| None | 1.39 | 2 of 6 | 1.23 to 1.81 |
| Prefer a home whose requested copy was seen to spread | 1.17 | 10 of 28 | 1.23 to 1.80 |
| Send a new home no part that most homes held before it joined | | 0 of 24 | 1.21 to 1.30 |

The first change came from the simulator's trace and did nothing for the real runs. Their own trace showed a cost of the substitutes' takeover: when the swarm did not supply the three old segments, each substitute requested them from the publisher, up to 18 parts, and fell behind on new ones.

## A 32 kbit/s stream

On a link of 192 kbit/s, two of four seeds of the raid collapsed when two homes crashed (45% and 48% live). The first guess was a full downlink. A trace showed the uplink: a header is half the size of such a part, and went to ten homes whenever the part had not spread in 200 ms. Each failover also made a full lookup, and each new substitute forwarded up to 100 old challenges.

A small part is now announced only by its segment's last header, and a failover's lookup asks for no relays. Relays merge the old challenges into one root. The figures are from `raid.toml` with 20 channels of 4 KB/s and 600 viewers.

| Seeds 1 to 6 | Lowest live share | Highest streamer growth |
|---|---|---|
| 777813a | 99.1% | 2.06 |
| With [parallel trials](malicious-homes.md), which add substitutes sooner | 60.6% | 2.09 |
| One header per segment, small lookups | 99.99% | 1.64 |
| 5b397a1 | 99.2% | 1.29 |

The last row's miss is seed 2, where two homes crash and two more pass nothing on; the other five are 100% live. Its growth is flattered by the standing probe, whose headers raise the baseline at this rate.

## Overloaded homes

With 3,000 relays, the homes of three hot channels forwarded 400 to 700 ms late. The publisher sent each part three to five times and moved the push every second, until its own uplink was full. On scripted relays that all forward 700 ms late, cumulatively:

| Change | Copies over 20 s | Push homes |
|---|---|---|
| None | 1.65 | 10 |
| No copy to a home that other relays supply; a budget of 1.4 streams for copies | 1.63 | 11 |
| The forwarding timeout follows the measured time to spread | 2.05 | 2 |
| Copies wait for that time too | 1.16 | 5 |

Measuring only parts that had no copy was worse (1.91 and 7), since under overload nearly every part had one. The 3,000-relay run was not repeated with these changes.

## Upload in a raid

Faster substitution raised streamer growth on `unequal.toml`, and three seeds broke the bound of 1.5.

| Change, cumulative | Seed 7 | 11 | 12 |
|---|---|---|---|
| 777813a | 1.10, fails P5b | 1.29 | 1.40 |
| Parallel trials | | | 1.53 |
| A push home that others outpace loses its backoff | 1.55 | 1.61 | 1.23 |
| Slow homes get offers last; requests of supplied homes do not move the push | 1.58 | 1.27 | 1.15 |
| Slow homes get no spare copy; a failover postpones overdue receipts by 1.5 s | 1.34 | 1.33 | 1.15 |

At 5b397a1, seeds 6 to 13 gave 1.09 to 1.36, and three runs of `smoke.toml` on real processes 1.16 to 1.27. After other changes seed 11 gave 1.60: a slow home's late acknowledgements looked like prompt ones for copies, and a failover chose it. With that fixed the eight seeds gave 1.04 to 1.46, so the bound remains close.

## The benchmark's save time

`gust-lab bench` printed a save p99 of 406 ms, against 6 to 20 ms elsewhere. By the second, the p99 was 10 to 59 ms, and 815 ms in the last. The load stopped without ending its streams, so each channel's last segment waited for an idle part to close it. The benchmark now ends them: 412 ms became 28 ms (real processes, 200 viewers, a shared machine).

## Long lossy paths: first attempts

On 250 ms paths with 1% loss, a fifth of the relays malicious and the two busiest losing power, 24 of 128 seeds missed the live share of 99.9%. Parts waited up to 2.5 s at the publisher. Two causes were removed: a home seen to forward was still denied the backlog, and a partly supplied home was denied parts that only two homes held. That left 22, which is no measurable gain. Shorter handovers and more trials gave 18 to 22. Dialling two substitutes at every failover gave 13, but a lowest share of 92.8%, and was not kept.

With 20 Mbit/s streams on relays of 200 to 600 Mbit/s, that variant was 94.5% to 99.4% live across these versions, and once collapsed to 22% with about ten homes per channel. Each substitute pulls a full copy of the stream, so replacing homes that are merely overloaded adds load. Closing surplus substitutes at once, together with a relay change that stopped probes from pulling payloads, ended the collapse on that seed. The feedback itself remains, bounded by the limit on links.

## Long lossy paths: hedged uploads

The scenario is the lossy one of the lab's `viewer_paths` test. A crash is detected in 0.36 s. The first 50 KB part then takes 2.5 round trips in TCP slow start: 0.15 s to a near home and 0.63 s to a distant one. The minimum from signing to an honest relay is therefore 0.5 to 1.0 s. Timelines of each part in the failing seeds showed 2 to 3 s, for three reasons:

- The failover preferred distant homes. A home counted as running if it had just acknowledged something, and the most distant home's acknowledgements arrive last.
- The search was serial. A withholding home kept the push for 1.5 s, while each other home got one part a second.
- Honest homes were blamed for slow start and lost packets. In 128 seeds of an intermediate version, 68 honest push homes that never crashed were judged to withhold, against 98 malicious ones.

As a bound, sending every part to every home for 5 s after a failover cut the misses from 44 to 5 of 256 seeds, but raised the uploads from 267 to 501 parts a run.

| Change | Seeds that miss P5b | Uploads a run |
|---|---|---|
| None | 44 of 256 | 267 |
| Ping the homes when the push home falls silent | 34 of 256 | 264 |
| Pings, and no limits on trials and requested copies (not kept) | 23 of 256 | 266 |
| Pings and hedging: a late part goes to a second home at 1 s, and another every 0.3 s | 18 of 384 | 275 |
| A hedge budget of 10 s of the stream instead of 5 s | 12 of 384 | 279 |
| Fewer false suspicions, with the first storage changes below | 9 of 256 | 277 |
| A home in slow start counts as reached and not as slow, and a hedge is no evidence against it, with the other storage changes | 4 of 384 | 271 |

Any change reshuffles the seeds, so differences of a few are noise. On seeds 1 to 128, 22 missed before and 1 does now. On seeds 1001 to 1384, which were not used for any decision, 55 missed before and 7 do now; the time not live fell from 0.203% to 0.022%.

Hedges must not fill a narrow uplink, which made the first design unstable. The publisher therefore sends a ping directly before one part a second, and takes the uplink's rate from the time between the two answers. Hedges use only what exceeds two streams.

They cost upload in a raid: on `unequal.toml`, seeds 6 to 15, mean streamer growth rose from 1.16 to 1.21, and the highest from 1.34 to 1.44. `gusthaven-60.toml` did not suffer: its worst cohort's p99 was 799 ms before and 770 ms after, one run each.

With 20 Mbit/s streams (`raid.toml` with 20 channels, 120 viewers on links of 50 and 200 Mbit/s and 80 raiders), 2 of 10 seeds failed before, one of them on P4 alone, and 1 fails now. The lowest live share rose from 98.57% to 99.56%, and the highest growth from 1.25 to 1.46.

Tried and not kept:

- **Dialling a substitute as soon as a ping is overdue.** 14 misses of 512 instead of 16, but one 20 Mbit/s seed fell to 97.6% live with a growth of 1.76.
- **Timeouts of 2.25 round trips.** 16 of 512 instead of 17.
- **Sending a home on trial the whole backlog.** It delayed new parts by over 1 s on an uplink of six streams.

## Late saves

In random scenarios, a segment was now and then saved after 10 to 20 s, mostly after a partition. The traces showed these causes:

| Cause | Fix |
|---|---|
| Probes failed during the partition, which added up to five homes for 10 minutes | They do not count while the publisher is cut off |
| No segment was offered while the push was behind, although its home was the bottleneck | Offers run if live delivery uses under a third of the measured uplink, and up to five at once |
| Twelve links in two domains ended the search for a third | Four further links are reserved for missing domains |
| Dials, working links and links with an upload in progress were closed as surplus | They stay until their replacements work |
| Relays with full disks got offers, and counted as usable when the push was late | A refusal excludes them for 1.5 s |
| After a restart, the upload of the spool advanced the homes' head, which looked like another encoder for 5 s | The publisher recognizes its own headers |

After an outage of all relays, the segments from before it reached an honest relay in a median of 2.1 s, and now do in 1.3 s (20 seeds of four channels).

## Upload after a partition

`gust-lab explore --all-properties`, seeds 0 to 999, broke the growth bound of 1.5 in 20 scenarios before these changes and does in 15. Each has a partition. The two that were traced upload every segment of the partition once for each of two missing domains, which P4 requires.

The raid is not the cause. With its audience set to zero, all 15 still exceed the bound: 1.51 to 2.70, against 1.54 to 2.53 with the raid. The raid adds at most 0.08.

## Two regressions that only real processes showed

| Change | Result | Action |
|---|---|---|
| A hedging budget of 10 s | `smoke` broke P7 in 2 of 16 runs (1.61, 1.65); 0.2.0 in none | 2 s: at most 1.44 in 28 runs, 16 of them void on a busy machine. Lossy seeds that miss rose from 1 to 5 of 128 |
| Offers while the push is behind, if the uplink seems idle | `leak-partition` failed 2 of 2 runs, with stalls of up to 17 s and unsaved segments. The uplink is probably overestimated | Limiting it to 1.5 s failed 4 of 4. Reverted, with its test: 2 of 2 pass. That removal has had no second reader, and the audit was not repeated |

## The uplink estimate on real sockets

A log of the estimate in `leak-partition.toml` (real processes) showed 32 to 8,200 times the stream's rate, on uplinks of six times. The timing ping shared a TLS record of 16 KB with its part, so the relay read both at almost the same time. The simulator delivers each frame by itself, and so hid this.

A sample is now a push's length over the time by which its acknowledgement exceeds the link's minimum round trip. The same 30 channels then measured 4.1 to 5.9 times. The old test for an idle uplink also left out the offers themselves; it now counts everything sent, against half of the latest rate. The removed test is back, unchanged.

## Restarts and partitions

Simulated. Seeds 80869, 1209, 5179 and 400969 of the generated scenarios showed these causes:

| Cause | Fix |
|---|---|
| A restart knew only the bootstrap relays and the homes, all dead or across the partition | It stores 30 relays of the storage order |
| A relay named by a colluder's short storage order kept its rank as a home | Ranks follow the order at every tick |
| A distant push home was replaced 0.1 s before its first acknowledgement, in slow start | Two more round trips if it answers |
| A push home was replaced for being behind while it caught up with the input queue | Progress at 1.5 times real time restarts that timeout |
| After a partition the homes counted as slow, so their requests were ignored | A link that dies silently clears the mark |
| The push stayed at a substitute of rank 14, which the homes took 7 s to find | It moves to a returned home that gets no parts |
| A repeated SYN made a 60 ms path count as 870 ms | The round trip is the least of the handshake's steps and the pings |

Three directed scenarios have 20 relays, a fifth malicious, and one channel on an uplink of six streams. The site 250 ms away is cut off.

| Fault | Seeds | Failed in 0.3.0 | With the first six fixes | All seven, unseen seeds 101 to 196 |
|---|---|---|---|---|
| One partition of 10 s | 1 to 64 | 0 | 0 | 0 |
| The encoder restarts inside it | 1 to 64 | 6 | 0 | 0 |
| Two partitions, 2 s apart | 1 to 64 | 2 | 0 | 0 |

Without either the fifth or the sixth fix, 2 of 96 seeds of the last row fail. The third and fourth changed nothing there.

After a power loss of all relays (real processes), a publisher pushed its backlog to a home 180 ms away, because its own site's home accepted 0.2 s later. The first push now waits for a nearer connected home, for the slow-start time that it saves and at most 0.5 s. The push then moved to a second distant home. Probably faults recorded while the relays were failing counted against the near one; that is unconfirmed and unchanged.

## Long lossy paths: evidence during hedges

Simulated. Hedges hid the evidence that finds an honest home. They counted as open trials, and a part with several recipients credited the last one. The push then went from one withholding home to the next, with the hedge budget spent.

| Change, cumulative | Seeds 1 to 384 that miss P5b | Time not live |
|---|---|---|
| 0.3.0 | 17 | 0.082% |
| A reserve of 3 s for parts that nobody has passed on in 1.5 s; a hedge does not overtake the push home | 4 | 0.036% |
| Substitutes dialled for withheld parts stay until a push home is proven | 6 | 0.011% |
| The same with newer relays and viewers | 7 | 0.009% |
| A hedge is no open trial | 4 | 0.004% |
| A part with two further recipients credits neither | 1 | 0.002% |

That last figure was luck: unseen seeds 1001 to 1384 missed 12 times. On the 150 slowest seeds of both sets, a reserve of 8 s lowered the 90th percentile of the runs' p99 latency from 3,211 to 3,064 ms, and ending a trial when another home forwards lowered it to 3,162 ms. Both were kept. Using the reserve for every part that few homes hold gained only 17 ms more, and was not.

| Unseen seeds 2001 to 2384 | Miss P5b | Time not live | Lowest live share | Uploads a run |
|---|---|---|---|---|
| 0.3.0 | 22 | 0.082% | 93.2% | 270 |
| All of the above, with newer relays and viewers | 4 | 0.006% | 98.9% | 270 |

`smoke.toml` on real processes, 16 at once, then passed with a streamer growth of 0.90 to 1.29.

## What is left of the growth after a partition

Simulated. One waste was found: inside a partition, an unsaved backlog was uploaded to every relay of the one reachable domain. Such copies are now paced, which took one test from 86 uploads to at most 25.

Of unseen generated seeds 300,000 to 300,999, 20 broke the bound before that change and 16 of them after it. All 16 have a partition. In the 13 s after their first raid began, 73% to 100% of the parts uploaded for storage went to a domain that an unsaved segment lacked.

With the raid's audience set to zero, 14 of the 16 still exceed the bound, at 1.57 to 2.14 against 1.54 to 2.14 with the raid. Seed 300144 gave 1.46 against 1.50. Seed 300163 gave 1.24 against 1.90, but on a later build it uploaded 140 parts for storage without the raid and 90 with it. The checker is unchanged.

## Checks of these changes

The real processes ran on a shared machine, on several builds from the new estimate onward. A run is void if the load generator is over 100 ms late.

| Check | Result |
|---|---|
| `leak-partition.toml`, real processes | 4 passed. 1 failed because a signal from outside killed a relay. 9 were void at load averages of 115 to 265, with most viewers stalled; so was a run of 0.3.0 |
| The same, beside 0.3.0 | 99.96% live; 0.3.0 failed with 99.897% |
| `smoke.toml`, real processes | 37 passed, with a growth of at most 1.30. 19 were void at load averages near 200, and many of those broke the bound: one only 164 ms late gave 1.62 |
| `gusthaven-60.toml`, simulated, one run each | Worst cohort p99 of 774 ms; 766 ms in 0.3.0 |
| Generated seeds 300,000 to 301,699, simulated | No late save. 31 broke the growth bound |

## Open

Overloaded machines can still raise the streamer's traffic above the bound, as the void runs show.

About 1% of the lossy seeds still miss the live share. In most of the earlier misses that were traced, two or three malicious homes survived the two crashes, and each held the push for 2 s. In the others the parts reached an honest relay within 1.7 s, and a few viewers skipped some.
