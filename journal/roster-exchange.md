# Exchanging the roster

**Problem.** In a joint start, a relay received 70 to 85 times the roster. Every advertisement was flooded on 16 links, and the digests of the record tree
differed each second, so all neighbours walked it and sent the same buckets. Ten lease renewals a second would have made that the steady state at 6,000 relays.

| Option | Why |
|---|---|
| Keep the tree, and pull a differing bucket from one neighbour | Rejected: a walk costs up to 65 KB of digests on each link, and every second would need one (calculated) |
| Skip walks while the roster changes | Rejected: whoever changes the roster would delay the repair of revocations |
| **Take advertisements and leases out of the tree. Announce 24-byte versions, and pull each record from one neighbour** | Chosen |

A version names a relay by 80 bits of its ID. With 64, matching one of 6,000 relays would take about 2^51 keys, and the match would hide that relay.

## Measurements

Real processes, by `scripts/measure-cluster-start.py`: 250 relays of the optimized dev profile on 4 cores that other work shared, so the times are upper bounds.
The multiple is of 300 B for each advertisement. With its lease an entry has about 410 B.

| Version | Start, s | Received by a relay, MB | Multiple |
|---|---|---|---|
| Flood and tree | 31.8, 34.8, 32.1 | 6.5, 6.4, 6.1 | 82 to 87 |
| Announce and pull, with leases (one run, at another load) | 21.0 | 0.98 | 13 |
| Also the three changes below, with leases among the pushed records | 22.7, 20.7, 20.8 | 0.61, 0.61, 0.58 | 7.7 to 8.2 |

With 1,000 relays of a release build on 32 idle cores and tmpfs, one run, every roster was complete after 18.3 s. A relay received 2.2 MB on average, 7.2 times
the roster, and at most 5.5 MB. An earlier measurement of 5733399f, on at most 10 busy cores, gave 110 s and 23.5 MB, so only the bytes are comparable.

After the first step, a relay made 103 links, each for about 5.5 KB, because its hash-chosen neighbours changed with every step of the roster. It also received
808 pushed records. So it now chooses again only after 2 s without a change, an equal root digest is answered without the branches, and one advertisement in 4 s is pushed whole.
These three were not measured singly.

The start is bound by CPU, at about 0.28 s for each relay. No function of the exchange takes 1% of it. About 15% is the TLS library's seeding of its random generator.

A renewal, a new address and a new version leave `Roster::generation`, and so every cached order, alone.

## Fewer messages

On 11 machines, a joint start of 600 relays filled the CPUs for 22 s, and packets were the cost. Announcements went to all 16 neighbours on every tick, and each drew a
request and an answer. Each link now has its own queue: urgent changes go to four links a second in turn, and renewals wait up to 16 s. A relay also
stopped choosing its neighbours again at each step of a catch-up.

Real processes, 250 relays of a release build on 4 shared cores and tmpfs, run alternately. The figures are for each relay, until 5 s after every roster was complete.

| Version | Start, s | CPU, s | Messages | `RosterChanges` | Dials | Multiple |
|---|---|---|---|---|---|---|
| Before | 17.4, 17.4 | 0.28, 0.28 | 2,081, 2,018 | 730, 700 | 41, 40 | 6.9, 6.8 |
| After | 14.0, 15.9 | 0.21, 0.24 | 1,082, 1,096 | 126, 130 | 38, 38 | 4.9, 5.0 |

**A wrong guess:** the catch-up was expected to cause most of the dials, and the change saved 2 of 40. The rest are probably the widening search after dials to relays that have yet to start.

A relay's own lease stays urgent. If it waited, a relay that lost its disk just after a renewal would find [its marked lease](membership-marker.md) nowhere.
The periodic comparison went from 10 s to 5 minutes: with renewals on their way for longer, all 64 buckets differ at 6,000 relays, and each comparison lists the whole roster, 144 KB.

Simulated, 6,000 idle relays over 60 s that include the opening of their links, for each relay:

| Version | Messages a second | Of them, announcements | kbit/s sent | CPU, ms a second |
|---|---|---|---|---|
| Before, no churn | 87 | 46 | 60 | 5.9 |
| After, no churn | 26 | 1.4 | 40 | 2.5 |
| After, a tenth replaced in an hour | 30 | 2.4 | 42 | 2.7 |

Relays that start together announce in waves 16 s apart, since a relay whose delay has passed forwards at once. With churn, the first version did not fit in 20 GB: each simulated
relay copies the shared roster at its first change, and the copy's vectors doubled. They now grow by an eighth, and the run takes 16 GB.

Digests remain at 16 a second. They are the 3 s failure detector on which a revocation's 10 s in a partition rest.

## Cached orders

A relay that joined or lapsed still invalidated all orders. The roster now keeps its last 256 changes, and each order its worst score. A change with a worse score only shifts the
order's indices. The exception is a group of five that lacked a third domain, which a relay of any score may enter. Merging the changed relay into the order was rejected:
a removal needs the next candidate, and so a pass over the roster anyway. With 2,000 relays and orders of up to 20 ranks, under 3% of the updates compute an order again, where all did (simulated).
