# Audience estimates

## Problem

Nobody could learn an audience's size. The goal: within 30% from 20 viewers on, a fifth of the relays cannot move it by more than a factor of two,
no periodic traffic for a viewer, and next to none for a channel.

A count is a claim. A relay can invent viewers, with tokens or without, so sketches and sums up the tree are unbounded. Only a comparison helps: many relays, of which
each sees a known share of the audience at first hand.

## What relays see

Simulated, 20 viewers. The pushes of the five homes, in three runs: 0, 6, 10, 1, 3; 14, 0, 0, 1, 5; and 0, 0, 18, 1, 1.

The first guess was five times the median of the homes. It gives 15, 5 and 5. Viewers move to the nearest home, so an honest home with 90% of them looks like a liar.
The plain sum was exact in all 44 samples.

Control subscriptions are even. The count from which a relay sizes the swarm leaves out introducers, although a viewer keeps one that is in its sample: it found 3.6 to 3.9 subscriptions
for each viewer on 20 relays, 3.9 to 4.5 on 60, and 4.7 to 5.0 on 300. Counting every subscriber instead overestimated a wide swarm by up to 42 times (modelled), because the first ranks
are also the carriers. So relays count the viewers that came without a referral.

## Options

| Option | Result |
|---|---|
| The sum of the pushes | Exact, and unbounded under one liar |
| The median of the homes | A quarter of the truth in honest runs |
| The sample alone, with each count limited to what chance explains | On 6,000 relays, 20 viewers leave one subscription among 64 ranks (calculated) |
| The sum, limited to the sample's interval | Chosen |
| Each push needs a standby on another home | Not built. It stops one lying home, but a quarter of the channels have two (calculated) |
| Viewers hold a connection to one of the channel's first ranks | Not built. It would meet the goal at any size, and costs every viewer of a small channel a dial and a socket |

| Limit on a relay's count, tolerance of the sum | 20 viewers on 60 relays: draws beyond a factor of two, and the highest factor | Lowest honest estimate for 20 viewers on 60 and 300 relays |
|---|---|---|
| 2 deviations and 25%, 15% | 3%, 2.0; simulated 11%, 2.25 | 1.00, 0.88 |
| 1.5 and 25%, 10% (chosen) | 0%, 1.8 | 1.00, 0.85 |
| 1 and 20%, 10% | 3%, 1.6 | 0.93, 0.85 |

Those rows come from a model with 150 draws, in which one home serves every viewer.

A survey first asks 20 ranks, and 64 if the audience may be eight or more. That decision first used the estimate. With 8 of the first 20 ranks lying, 20 viewers
looked like 5, and no wider survey followed. It now uses the plain sums, which liars can raise but hardly lower.

## The miss

The factor of two needs about one subscription on each relay beyond chance, and so an audience near the number of relays. No estimator can do better from today's traffic. Compare 20 viewers,
with three lying homes and 1,000 liars that each claim one subscription, with 200 viewers and two lying homes: both give the same reports.
A single liar is still bounded, since the sample counts it about once. A directory could also compare a relay's claims across channels, which catches one that lies about many.
