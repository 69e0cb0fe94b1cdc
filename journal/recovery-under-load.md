# Recovery under load

**Problem.** At the default 50 ms parts, the network took over 5 s to recover from the starvation of most relays and from a power loss, and did not recover from a surge of
channels with a raid in it. The scenarios are `starve-most`, `power-loss`, `surge-and-raid` and `backlog` in `scenarios/resilience`. Figures are simulated unless they say otherwise.

## Where the time went

A scratch build charged each relay's CPU time to the message that caused it. Milliseconds a second, of all relays, at c4f6bfad with seed 1:

| | Capacity | Used | Disk | Handshakes | Parts sent | Headers sent |
|---|---|---|---|---|---|---|
| `surge-and-raid`, before it | 1,600 | 748 | 171 | 2 | 162 | 42 |
| In the surge | 1,600 | 1,600 | 260 | 252 | 190 | 131 |
| 5 to 12 s after it | 1,600 | 1,600 | 216 | 203 | 260 | 107 |
| `starve-most`, the first second after it | 3,000 | 2,900 | 524 | 342 | 190 | 200 |
| `power-loss`, the first second | 3,000 | 2,448 | 46 | 1,968 | 0 | 0 |
| The next | 3,000 | 2,983 | 219 | 1,321 | 88 | 200 |

## What sustained each overload

Each row is measured against the build before it. Recovery is in seconds.

| Cause | Change | Gain by itself |
|---|---|---|
| Nearly every segment and vouch had its own fsync | From 30% CPU, disk requests start in groups every 200 ms, except readers' | Disk time 171 to 117 and 198 to 95. `pause-saturated`, seed 1: never to 5.8. A threshold of 25% against 40%, in `starve-most`: mean 3.6 against 4.4 on four seeds |
| A refused publisher closed its connection, and dialled again | It keeps the connection | Dials 69,000 to 39,000, handshakes 216 to 68. No recovery yet |
| Waiting publishers, each with a backlog, took all CPU time that came free. Channels were admitted up to 93% load, and viewers' connections rationed from 90% | Channels are admitted up to 78%, or 85% if requested | Never to 2.0 and 0. At 72%: 0 and 0, with fewer channels |
| In an outage a viewer had up to 25 probes pending. All connected when the relays returned, and spent its dial budget, so it could follow no referral | While no relay answers, a probe ends after 1.6 s | `power-loss`: 4.8 and 4.7 to 3.3 and 2.9 |
| A relay that resumed refused the dials that had waited, and viewers then dialled once in 2 to 4 s | A refusal after 1.6 s does not count as busy | `starve-most`: mean 4.65 to 4.4 on four seeds, within the noise |
| The three healthy relays carried 33 of 40 channels, with up to 1,200 headers a second from the upstreams that they had added. They stayed behind for 4 s after the others returned | No speculative retry from 70% CPU | With 1,000 viewers 4.0, 4.5, 5.1 to 5.0, 4.2, 4.4. `pause-saturated` 5.1, 3.4, 3.5 to 4.8, 3.2, 3.9. Both are within the noise |
| A viewer closed its five silent control links because one other link answered, and no relay accepted a new one. It learnt a revocation after 11 to 12 s | Silent control links stay until most answer. Those with a media subscription, or in a full pool, later had to be exempted, since they kept a viewer from insisting | Revocation with 1,000 viewers: over 10 s on 2 of 6 runs before, and at most 5.4 s on 15 after. Requiring only one answering link: 10.0 s once in three |
| A joiner that only refusals reached went on to silent relays | It redials the relay that refused last, whose refusal has the records | Over 10 s on 2 of 6 runs before, and at most 6.5 s on 16 after, with 700 viewers |
| Backlogs got a tenth of a core, and beyond it pauses at 20 operations a second, of up to 30 s | 0.6 of a core, with pauses at the present rate, of up to 4 s | `backlog`: uploads end 20 s after the outage instead of 64 s, and P4 holds |
| Backlogs had only their floor for 5 s after lateness | Only during it | `power-loss`, seed 12: a save that missed 10 s meets it. Recovery is unchanged |

## Results

Recovery in seconds. The last column also has other changes of the same days, and its seeds were not used for tuning.

| | 0.6.0 and c4f6bfad, seed 1 | Now, seeds 201 to 204 |
|---|---|---|
| `starve-most` | 5.4 and 5.3 | 4.2, 3.6, 3.6, 4.1 |
| Its revocation | 1.9 and 12.4 | **11.7**, 1.9, 3.0, 2.0 |
| `power-loss` | 5.1 and 5.2 | 2.8, 2.9, 3.1, 2.9 |
| `surge-and-raid` | Never | 0, 0.7, 0, 0 |
| `pause-saturated` | Never at c4f6bfad | 4.2, 3.3, 4.2 on seeds 101 to 103, and **17.7** on seed 1 |

At 5526ee55, seeds 8801 and 8802 gave 3.9 and 4.7 s for `starve-most`, 2.9 and 2.9 s for `power-loss`, and 2.7 and **8.8** s for `surge-and-raid`. The last was not traced.

On real processes, a power loss of 15 lightly loaded relays with 150 viewers took 3.3 s at c4f6bfad and 3.6 s now, one run each. That shows no gain, and does not reproduce the 6.8 s of
[60 machines](real-machines.md), which were not run again.

The surge's backlog is more work than the run leaves time for: a fifth to a quarter of all segments is unsaved at its end, against a third before.

## Costs

- From 30% CPU a save waits for up to two groups: its median rises from 140 to about 430 ms.
- A network of mostly unwatched channels admits them up to 78% of its load instead of 86%.
- A viewer that is cut off keeps more silent connections.

## What failed

| Try | Result |
|---|---|
| One free dial of a referral for each new control link, since their redials take the whole budget | Mean of 4.1 against 3.8 s over six runs, and no gain in four others. Not kept |
| The slow search follows that referral at once | 4.4 against 3.9 s |
| A busy relay asks for thin headers although its parts are late. After a pause, headers take 13% of the CPU instead of 5% | `starve-most` with 1,000 viewers: 5.8, 6.0, 4.2 against 4.8, 4.0, 4.0 |
| A busy relay thins its children's headers | No effect: in these networks the extra headers pass between homes |
| Three times the ration of connections | 5.2, 4.1, 5.5 against 4.8, 4.0, 4.0 |
| Short probes also while some relays answer | More dials in an eclipse, which a test refused |

## Still open

**A revocation for a joiner.** On seed 201 a viewer that joined during the starvation dialled 25 silent relays before one of the three that answer. The kernel accepts those dials, so they use its
budget of one a second. A starved relay has time for about two refusals a second (calculated).

**A pause near saturation.** On seed 1 the CPU stays full for over 12 s, with twice the usual headers, and the ration of connections keeps nine joiners out. On such relays an upload has only the
floor of the lowest class, so the last segments of the outage are saved after 10 to 18 s. Exempting them from the backlog's pauses changed nothing, since no pause was asked for.

**The bound on work.** In `repeated-raids` a full relay accepts 167 connections a second from waiting viewers, and answers each with a welcome and a list. Connections are rationed only for
lack of CPU time. Rationing them to ten a second while refusals exceed the audience took the ratio from 1.34 and 1.39 to 0.84 and 0.94, and both runs passed. It was not kept: the same condition holds on the
relays that introduce a raid which the network can carry, and a ration also refuses fetches. Rationing only once the peers are full too never applied in that scenario, and gave
2.24 and 2.55 against 2.24 and 2.33 in `overload`. In outages, viewers exceed the bound with their probes, and in `power-loss` reach twice of it.

**The streamer's traffic.** After a partition, the publisher uploads its backlog to two further domains, while the holders' repair copies the same segments within about 2 s. In a scratch build, relays
sent receipts for repaired segments, and the publisher waited 12 s for them. Growth fell from 2.25 to 1.04, partly because the last three uploads came after the measured period: those segments, repaired
before the publisher's link was accepted, were saved 14 s after the heal instead of 2 s. A receipt would also promise retention from a time at which the repaired copy is already old. A fix needs a
request for a receipt that renews the retention, and one that starts a holder's round.

**A DNS seed of five relays.** Each joiner needs one handshake and introduction from a seed, about 0.5 ms. Five seeds of 0.04 cores, with 40% other load, serve 240 a second, so 2,500 joiners need
10 s at least (calculated), and take 20 s. Meeting 5 s needs addresses in a refusal, which costs 0.06 ms. That was not built.
