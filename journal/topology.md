# The swarm's topology

This is the first design. [full-scale.md](full-scale.md) gives the later changes to tiers, admission and balancing.

## Problem

Of 30,000 channels most have a few dozen viewers, a few have tens of thousands, and any can gain
150,000 in ten seconds. Relays may send at most 1.25 bytes for each byte played or saved. A fifth of
them collude, and there is no coordinator.

## Shape

These were rejected by reasoning, and not built:

| Option | Why not |
|---|---|
| A gossip mesh that pushes payloads to several neighbours | Each relay receives about as many copies as it has neighbours; the budget is 1.15 |
| Announce, then request each part, as BitTorrent does | It adds a round trip on each of up to six hops |
| A tree that a tracker or the parents assign | Whoever assigns parents can surround a relay with colluders |
| Every relay fetches whatever it is asked for | A viewer of a small channel then costs two streams, an overhead near 2 |
| Every relay subscribes to the homes | Five relays would feed 6,000 in a raid |

Chosen: tiers computed from the rank order, three parents, one of them pushing. Relay-to-relay
edges that cause fetching point only to lower ranks, so no cycle can keep itself alive.
[striping.md](striping.md) compares one pushing parent with three.

## Estimating the audience

The swarm's width must follow the audience. Summing counts up the tree and flooding the total
would let one colluder choose the total. Instead each relay uses its own control subscribers as a
sample. At 6,000 relays one subscriber stands for 1,200 viewers, which is coarse, but the rule
"carry if rank < k N / 150" gives about one carrier for 30 viewers at any scale.

The first version counted referred viewers too. By arithmetic, a home with 60 subscribers would
then have spread its overflow over 2,400 ranks. They are now left out of the sample
(`referred_viewers_do_not_widen_the_swarm`).

## Load

`raid.toml`, where relays are about a third loaded, met the latency, join and overhead goals with
the first version. The scale models collapsed. There viewers need 80 to 90% of the honest relays'
capacity, and 30% of the capacity sits on 3% of the relays.

All figures are simulated, on a third of `gusthaven-600.toml` cut to 40 s: 200 relays and 55,000
viewers. Seed 1 loses three of its six 10 Gbit/s relays, and needs about 90% of what is left. The
viewer and the publisher were changing at the same time, so a row's gain is not the relay's alone.

| Step | Live share | Overhead | Joins over 5 s | Latency p99 |
|---|---|---|---|---|
| Fixed 75% admission, referrals by capped weight | 87.5% | 1.256 | 5,741 | infinite |
| Large relays reach further; a yes-or-no "saturated" notice; admission to 92% | 86.1% | 1.509 | 2,667 | infinite |
| Standbys fetch headers only; referrals by reported spare capacity | 98.7% | 1.136 | 403 | infinite |
| Backlogs count as load; less headroom; busy relays take no lone viewer | 99.60% | 1.090 | 227 | 2,556 ms |
| Failover allows for slow start; timeouts back off | 99.97% | 1.098 | 0 | 1,352 ms |
| Reverted: room kept for small channels, overflow sent to large relays | 99.88% | 1.085 | 57 | 1,679 ms |

What each step showed:

- **The collapse was a feedback loop.** A starved viewer insists on all five of its relays. Each
  then fetched payloads, which filled more relays and starved more viewers: carried channels rose
  from 13,000 to 33,000. Raising the admission limit made it worse. A relay now fetches only headers
  until somebody asks for a part (`standby_costs_no_payload_until_it_becomes_a_source`). The price
  is one more round trip when such a standby becomes a source.
- **Skipping saturated relays selects for malicious ones**, because their viewers leave and they
  are never full. In one trace, six of the first nine referred relays were malicious. Referrals are
  now weighted by spare capacity, and all loads below 65% count alike.
- **Reserving room was a wrong guess** (commit `2b13887`). It refused large channels' viewers from
  87% load and sent a full relay's overflow mostly to 10 Gbit/s relays. Seed 3 got worse too: join
  p99 went from 2,294 to 2,376 ms. Likely causes: each refusal costs a viewer three round trips, and
  a large relay that is dead or malicious keeps its share of referrals.

## Shrinking after a raid

A relay leaves a channel when its last viewer does, but a few long sessions keep almost every relay
in. Relays outside the swarm therefore advise their viewers to regroup. Simulated: 100 relays, one
channel, 3,000 raiders whose sessions have a long tail, seed 1.

| Relays that carry the channel | At 3,010 viewers | At 522 | At 274 | Overhead | Latency p99 |
|---|---|---|---|---|---|
| Without the advice | 100 | 96 | 89 | 1.119 | 383 ms |
| With it | 100 | 56 | 19 | 1.096 | 383 ms |

## The failover timeout

Simulated, seeds 1 / 3 / 4, latency p99 in ms:

| Timeout | `raid.toml` | `gusthaven-60.toml`, 40 s | Payload copies there |
|---|---|---|---|
| 200 ms | 823 / 811 / 778 | 1,130 / 1,262 / 1,352 | 1.02 |
| 300 ms | 791 / 823 / 803 | 1,073 / 1,180 / 1,303 | 1.01 |

It stays at 300 ms. A standby's TCP window is cold, so each failover costs about three round trips
before a 64 KB part arrives, and failing over sooner mostly starts that again.

## Result

Simulated at `1118151`, `gusthaven-60.toml`:

| Seed | Latency p99 | Worst cohort p99 | Join p99 | Live share | Overhead | Payload copies | Outages over 5 s |
|---|---|---|---|---|---|---|---|
| 1 | 995 ms | 1,278 ms | 1,966 ms | 99.991% | 1.104 | 1.009 | 4 |
| 3 | 836 ms | 1,163 ms | 1,655 ms | 99.999% | 1.087 | 1.009 | 0 |

Seed 1 therefore fails. The outage that was traced hit a 5 Mbit/s channel with three malicious homes.
Its push home turned, the push moved three times in 3 s, and each move began with a cold TCP window.

With later changes to the viewer and the push, seed 1 passes or fails by a few viewers in 16,500:
it had 0, 3, 0, 0 and 1 outages over 5 s in five successive builds, the last at `f63476e`.

`gusthaven-600.toml` still fails P5b. Its longest outages begin within 5 s of the moment when 30
relays turn malicious. One change for full relays was tried: the first 12 ranks admit a lone viewer up
to 95% load, and a full relay that does not fetch the channel refers to one linked relay that reports
room. The result was mixed, so it was not kept. Simulated, seed 1, one run each:

| | P5b violations | Live share | Latency p99 | Join p99 | Overhead |
|---|---|---|---|---|---|
| Without it | 55 | 99.965% | 1,180 ms | 2,671 ms | 1.098 |
| With it | 39 | 99.959% | 1,253 ms | 2,785 ms | 1.108 |
