# Load by bandwidth

**Problem.** In [`event-3m`](where-the-time-goes.md#3-million-viewers-on-one-channel), relays of 1 Gbit/s sent at 88% while those of 10 Gbit/s sent at 46%, and viewers stalled from 81% of the honest bandwidth.
The goals were all viewers live at 92%, and a worst cohort of 740 ms in `gusthaven`. **Both are missed.**

Figures are simulated unless stated, one run for each seed, against c4f6bfad. The scenarios are copies with the 60 relays of `gusthaven-60` and viewers of weight 4. No full-size run is in this entry.

- **Hold:** one channel of 2 Mbit/s, nine colluders and 54.1 Gbit/s of honest bandwidth. The audience reaches a share of that in 35 s, and stays for 25 s.
- **Ramp:** the same with random colluders, and an audience that grows throughout.
- **Mixed:** `gusthaven-60`, cut to 45 s.

## Result

The hold at 81% is live for 99.93, 97.99 and 99.20% on three unseen seeds, against 99.26, 93.23 and 97.17% before. Half a point to 1.4 points of such a gain is the corrected model below, and not the product's.

**The next table includes the shared backlog, which was [undone](#the-shared-backlog-was-undone).** Its rows were not repeated without it, so the holds and `repeated-raids` overstate today's product.
Without it, the mixed scenario's mean worst cohort was 928 ms against 922 with it (seeds 1 to 3).

| Unseen seeds | Before | After |
|---|---|---|
| Hold at 81%, live share, five seeds | 93.2 to 99.3% | 99.94 to 100% |
| The same, p99 | 4,063 ms on one, infinite on four | 1,171 to 1,597 ms |
| Hold at 87%, three seeds | 95.0 to 96.2% | 99.2 to 99.7% |
| Hold at 92%, nine seeds | 84.5 to 98.6%, mean 92.6 | 94.7 to 100%, mean 97.5 |
| Mixed at 200 ms parts, worst cohort | 864, 979, 958 ms | 844, 922, 954 ms |
| Mixed at 50 ms parts, worst cohort | 676, 762, 1,171 ms | 651, 721, 803 ms |
| Hold at 67% with six colluders that claim 10 Gbit/s and delay or withhold, worst cohort | 1,442, 2,294, 1,565 ms | 1,384, 1,835, 1,475 ms |
| `repeated-raids`, seeds of 20 with established viewers under 99.9% live (six were seen before) | 6, down to 99.39% | 2, at 99.88% |

**Cost, with the shared backlog.** On a nearly full network the median is 45 to 135 ms later, since all viewers now share a queue that the newest used to bear. Overhead in the hold rises by 0.01 to 0.02. At 81%, three of five seeds still have an outage over 5 s.

## Each change

| Change | Compared by itself, seeds 1, 2, 3 |
|---|---|
| **A standby among the large relays.** Viewers are shed only to relays that are seen to deliver, which meant parents, and ranks cap the weight | Ramp, mean p99 at 50 to 70% load: 1,062, 1,064, 976 to 944, 887, 816 ms. The limit does not move |
| **At most 3% headroom for peaks,** not 22% of a lone channel. That was the 81% | Hold at 92%: 92.3, 94.1, 98.7 to 96.0, 99.0, 99.3% live |
| **The mean rate of a minute.** With that of 10 s, a relay filled up whenever the rate was low by chance | The larger of both rates and a limit of 93%: 96.0, 99.0, 99.3%. The mean alone and 94%: 97.3, 99.2, 99.5% |
| **Viewers share a backlog.** After 200 ms the newest took the whole shortage, so a run of large segments stalled some viewers where it could have delayed all by a second | Sorted after 200 ms: 97.3, 99.2, 99.5%. Once any has waited 1.5 s: 97.3, 99.5, 99.7%. Once most have waited 1.8 s: not run, 99.84, 99.98%. Never: 98.5, 99.85, 99.99% |
| **The model's uplink** idled while the processor prepared a write, so a saturated 1 Gbit/s relay sent 92% | On the old product, the ramp's limit moves by under two points. On the new: 95.9, 98.5, 99.2 to 97.3, 99.5, 99.7% |

## The shared backlog was undone

A model tester found a regression on real processes, in four runs of four. A relay capped at 20 Mbit/s had 16 viewers, and their stream rose from 0.4 to 1.6 Mbit/s. Viewers 5 to 12, whom the uplink could carry, lost 3 to 4 s. Before, they had no gap.

Sorting began at a delay of 1.8 s. A viewer behind older ones that take a share `s` of the uplink then waits 1.8 s / (1 - `s`), and its queue is dropped at 3 s, which is from `s` = 0.4 on. The rule is 200 ms again, and "Share a short backlog among all viewers" has the code.
A fix must cut off only the viewers that do not fit, and serve the others in turn. It is worth up to two points of live share in the hold at 81%.

A real server orders viewers only at `limits.bandwidth_mbit` or when its CPU is full. Otherwise the kernel shares the link, so the simulator overstates the newest viewers' stalls on relays without a cap.

## What failed

| Attempt | Result |
|---|---|
| Fewer moves, of which there are 700 a second for 16,000 viewers: ignore backlogs in the load; shed only to near relays below 90%; both, with a wider margin | Mixed, mean worst cohort: 958, 993, 1,099 ms against 952 |
| More moves: a tenth of the peers' headroom as the margin; and from 48% load | 978 and 918 ms, with a p99 of all 20 ms later |
| In a raid of 24,000 on 600 idle relays, shed from 35%, or refer joins from the load at which a relay sheds | 1,231 to 1,247 ms against 1,233 |
| From 85% load, draw the large relay without regard to distance | Hold at 87%: 99.4% against 99.5% |

## What stands in the way

- **92%.** Admission stops at 94% of the link, and headers count for 2.4%. So 92% fits only while the stream runs below its mean. A real link also loses about 6% to packet headers, which the model omits.
  In the one seed that we traced, a 10 Gbit/s relay was a home, which gives a channel's viewers 40%. That idles a tenth of this small network, and would not matter among 6,000 relays.
- **740 ms.** The mixed scenario's calm seconds already have a p99 of 690 ms, mostly propagation with lost packets. Raiders add their joins: on idle relays, parts later than 1 s lose 440 to 455 ms to slow start,
  mostly from a relay on another continent. Placement reaches neither. The tree is near its limit: on idle relays, parts reach Asia's tier 1 at the time of the direct path, and each further tier adds 10 to 45 ms.

## Overhead with many small channels

60 channels and 120 viewers on 60 honest relays, at 50 ms parts, have an overhead of 1.97. The bytes are stored copies:

| Parts to relays | Shards | Parts to viewers | Headers | The rest |
|---|---|---|---|---|
| 44.5% | 32.3% | 20.7% | 1.7% | 0.8% |

Relays send each byte four times to the other homes and about three times as shards, and the figure's denominator allows three. A channel without viewers therefore has 2.3. Payload copies are 1.015. Only less redundancy would lower it, so nothing changed.

## Less bandwidth than configured (open)

[measured-uplink.md](measured-uplink.md) continues from here.

The commit "Limit a relay to the rate that its blocked writes measure" has the attempt, and the next removes it. When three quarters of a relay's writes block for a second, it takes what it sent as its capacity, and probes upward later.

| Run | Without | With |
|---|---|---|
| Simulated `reduced-bandwidth`, four seeds: live share; save p99 | 58%; 13.7 s | 72%; 2.4 s |
| The same, if it also drops viewers whose queue overflows | | 66%; 2.1 s |
| Real processes, 10 relays cut to 20 Mbit/s by the lab for 20 s: live share of the run | 49.8% | 49.2%, and 52.8% if the server also caps its writes |
| The same, cut by the kernel's `htb` | 63.0% | 62.2%, with the cap and half of the writes as the threshold |
| The same, if the relay is told its true rate after 1 s | 62.5% | 69.0%; during the cut about 45% in place of 25% |

Real rows are one run each. In those of 49.8% and 49.2% the load generator was up to 217 ms late. **The simulated gain is not real.** The model keeps a relay's queue where its priorities apply. Real sockets buffer it, and viewers abandon
their connections before most writes block, so relays wrote two to five times what the link carried. The last row shows that a right estimate would help. The next attempt should read acknowledged bytes from `TCP_INFO`.

## Relays with room for five streams (open)

`small-relays`, twelve seeds: established viewers are 97.2% live before, and 96.5% after; on six other seeds 95.6% and 97.4%. These runs had the shared backlog. In the worst seed a home sent parts to nine relays with room for five. Its children missed their deadlines, and asked each other for 5 s of old parts ahead of the live ones.

| Attempt | Live |
|---|---|
| 10% or 20% more headroom | 95.2%, 88.7% |
| A relay with children keeps a stream free | 97.4% |
| A backlog is sent only if its own bytes fit; the same between homes | 95.8%, 94.8% |
| Old parts for relays go at the viewers' priority | 95.8% |

None is beyond the spread between seeds. A standby relay's requests pass no admission, which is the untried lead.
