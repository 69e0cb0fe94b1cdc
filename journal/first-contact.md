# First contact

The viewer's rules described here were replaced: see [paged-seed-lists.md](paged-seed-lists.md) and [control-links.md](control-links.md).

## Problem

Everyone with a link got the same five relays and kept them. The lab hid this by giving each viewer five of
its own. With the product's links, a simulated raid of 150,000 was 23% live.

## Design

- **Seeds** are DNS names and text lists. A list of signed advertisements was considered: it is three times
  the size, a DNS seed could not match it, and each relay proves its certificate in `Welcome` anyway.
- **The lookup** asks for the first eight relays in the order of a random key. The key is new for each viewer,
  since a stored one would identify it to relays.
- **The peer cache** supplies four of the first five contacts. The fifth is a seed, so that colluders who once
  filled a cache do not keep it.
- Publishers, fetchers and revokers get the same ordered contacts, and merge answers in `StorageOrder` as before.
  Their dialling was not merged with the viewer's.

## What the first version got wrong

It dialled five introducers, walked down its list at every refusal, and moved 2 to 18 s later.
`gusthaven-600` was then 97.2% live with a join p99 of 5.2 s (simulated, seed 1). Its 150,000 viewers start cold within 10 s,
which is 4,200 handshakes a second for each of 18 one-core seeds.

| Fault | Change |
|---|---|
| A seed took its subscribers for a uniform sample, and overestimated every audience 33 times | `Introduced` says among how many addresses the viewer chose. The relay counts that share, and refers the rest of a crowd |
| A refusal caused the next dial at once | One answer is enough to leave. The other introducers are asked later |
| Five handshakes for each of 500 viewers a second exceed one core: about 1,300 a second were measured | With a short list, three are dialled first. Two follow the first answer, unless it says `Crowded` |
| A starved viewer kept its introducers and dialled them again | It leaves them too, and returns only when no relay answers |
| After a refusal the next introducer came 5 to 45 s later, even if the only answer was a colluder's. Viewers stalled for 40 s | The long delay applies only after three answers, and not while starved |

Dialling two or three introducers in every case was rejected: 4% or 0.8% of joiners would hear only colluders
in a calm network, against 0.03%. A density test on the ranks would let one answer suffice, but needs a
trusted roster size, which a link does not have.

## One link, five relays on one core

`cargo bench -p gust --bench link_raid`: real processes, 40 relays, 5,000 cold viewers in 10 s, no seeds. The machine was shared, with a load average of
25 to 100 on 32 cores, and the builds differ in other viewer changes too.

| Build | Slowest join | Connections of the link's relays over the mean |
|---|---|---|
| First version, two runs | Over 5 s; 28 s | 3.7; 4.1 |
| With `Introduced`, two runs | Never; never | 2.1; 2.5 |
| With `Crowded`, three runs | 0.9 s; never; never | 1.2; 2.4; 2.5 |
| The same with five busy loops on that core, two runs | Never; never | 1.5; 1.9 |
| Starved viewers leave, with the busy loops, three runs | 0.6 s; 1.7 s; 2.3 s | 1.1; 1.2; 1.1 |
| The same without them, one run | 0.4 s | 1.1 |

The simulator shows no gain from the last change. With one, a half and a quarter of a core for the five, its join p99 is
1.2, 9.3 and 28 s before and after. A simulated relay knows its own load, and refuses viewers that a descheduled process accepts.

## `gusthaven-600` still fails

Simulated, seed 1, one run each. The builds differ in other changes too.

| Build | Live share | Worst cohort p99 | Raiders' join p99 |
|---|---|---|---|
| First version | 97.21% | Infinite | 5.8 s |
| With `Introduced` | 99.41% | Infinite | 17.6 s |
| With prompt later introducers | 99.886% | 1,352 ms | 2,032 ms |
| Without a sixth dial, which had sent every viewer to a relay of its link | 99.866% | 1,384 ms | 2,163 ms |

The last change protects the link's relays and gained nothing here. Raiders are 99.999% live. The loss is among
viewers that start during the warm-up: in the traces read, honest seeds refused them as busy and only colluders
answered, and they then stalled for 15 to 40 s. Why the later introducers do not free them sooner was not established. The retry
budget, spent on colluders' referrals, is the suspect. `gusthaven` itself and other seeds were not run.

## Open: the cold start overloads the seeds

Simulated at ea5d453, `gusthaven-600` was 99.88% live with seed 3 and 97.7% with seed 4. A relay holds a handshake for 3 s before it refuses, but a viewer takes 1.6 s of silence for an outage and dials 15 more seeds. Refusing those takes the CPU that the handshakes need. Dialling few seeds during that silence was tried and not merged: with it and three other changes, `a_crowd_delays_two_of_the_five_introducers_but_every_one_is_asked` failed.

The full `gusthaven` was stopped at 107 GB, after 33 of its 72 simulated seconds.
