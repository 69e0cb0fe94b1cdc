# Broadcast records and segment indexes

## Problem

Clients inferred what was published from unsigned listings, silence and the current roster. With 12 of 60 relays stopped, `gust status` and a default
`gust fetch` failed for 23 to 26 of 30 ended shows whose video was all there (real processes). The streamer knows the answer, so it signs it.
[docs/broadcasts.md](../docs/broadcasts.md) is the result.

## Formats

| Question | Options | Choice |
|---|---|---|
| How do versions relate? | A counter and a hash chain of indexes; or facts that stay true and are joined | The join. A counter must be durable, a restored backup repeats it, and a chain needs every link. With a join, an old statement is only incomplete |
| What does a close contain? | The hash of the last index; or the states themselves | The states, as runs. One record then answers everything but a segment's hash, and that travels with the segment |
| An index with each segment | The current page of up to 64 hashes: 52 kbit/s of the streamer's uplink for five holders (calculated); or one hash, and a page every 64 | One hash, which costs what a vouch does |
| A relay's register | One per broadcast, the higher serial winning; or one per broadcast and signer | Per signer. A thief's newer key would otherwise erase the honest record's holders |
| Where an open broadcast ends | Three of five holders' indexes; or unknown | Unknown, unless a freshness proof gives the head. Three of five holders collude for 5.8% of channels (calculated) |
| Which key decides a fork | The higher serial, as for vouches; or only the identity key | Only the identity key. A vouch was a deliberate act, but every exported key signs indexes of its own branch unasked, so a thief's newer key would win |
| Flooding indexes | | Rejected: 140 Mbit/s a relay at one every 16 s (calculated) |
| The title | An added field; or a fixed one | Fixed. 140 characters can take 560 bytes, and added fields have 512 |
| Holders | 8-byte prefixes, a quarter of a record less; or whole keys | Whole keys, since the budget holds without a second kind of relay ID |

## Expiry

| Option | Fault |
|---|---|
| The wall clock | A network that was off for a day has its video and no records, and answers "none" |
| An age per record, merged by maximum | A relay that was off brings the record back, young, unless tombstones last for ever. A liar can age it |
| One horizon per relay: what its clock read four running hours ago | Chosen. No state per record, and nothing to take from a peer |

A new relay has no horizon. Taking the wall clock would make it refuse what a network kept through a day off, and then answer "none". So it accepts overdue
records in its catch-up, and only then.

## Flooding

Pushing 21 records a second of 560 bytes on 16 links costs 1.5 Mbit/s each way (calculated). The control plane's hash tree needs equal sets, and expiry makes them differ.
So neighbours offer IDs and fetch each record once, and compare digests of ranges that the asking side chooses. Catch-up is that comparison.

Simulated, 40 relays, 9,000 records, 30 s; kbit/s of a relay in both directions together:

| Offers | Mean | Highest |
|---|---|---|
| Every link every 2 s | 281 | 560 |
| Four links a second, in turn | 257 | 320 |
| The same, halved while a relay supplies more than it receives, and no request for a version just replaced | 251 | 277 |

The first guess was that the mean mattered. A relay with many links is first with most offers, and so supplied most records. With 90,000 records and ten minutes,
the last design takes 273 and 295, the difference being the repeated comparisons. Revocations took at most 63 ms without records, 65 ms in the flood, and 114 ms
while a relay caught up through a 10 Mbit/s link without priorities. The simulation has no CPU limit.

## Registration

A round dials the homes, four bootstrap relays and the registrars that they list, 20 a second, and stops at its quorum. The first record waits a second, for the
other homes and the first keyframe, and the close waits for the last receipt, so a healthy show has two versions. An exit must wait for the close, or no show
would ever be final. It does so during the last copies, and for at most 3 s.

| Scenario, simulated, one seed, without and with registration | Latency p99, ms | Relays' overhead |
|---|---|---|
| `raid` | 799, 848 | 1.203, 1.202 |
| `gusthaven-60` | 786, 770 | 1.140, 1.138 |
| `slow-sources` | 352, 352 | 1.175, 1.170 |
| `forks` | 950, 913 | 3.099, 3.078 |

Twelve scenarios had the same verdict both ways. One seed cannot tell these differences from chance.

On 60 real processes with 30 ended shows, `gust shows` was right for all 30 with none, a random 12 paused and a random 12 killed, in at most 0.25, 0.75 and 0.69 s.
With 40 killed it exited 4 for 29 of 30 channels; the share that keeps ten of its first 20 ranks is 5% (calculated).

## Attacks on the specification

Two models that had not designed it attacked the first version by reading, before the formats were fixed.

| Attack | Answer |
|---|---|
| A restored backup hears one liar and two holders that lack the tail, and signs a final close. Wiped or expired holders help it | A close after a crash is `Aborted` and never final. It needs a read quorum first, waits for all holders, counts no rebuilding one, and is not signed if anything lies above the directory's high-water mark |
| A restored backup's later version has less knowledge and replaces a better one | A restart merges the quorum's records before it signs any version of an earlier broadcast |
| A crashed show and one that goes on in an unregistered broadcast look alike | `Aborted` and `Interrupted` differ. The second without a successor is unknown |
| One colluding introducer names 20 colluders, which answer first and outvote the rest | Only introducers that the client chose vote. The first version let every answer vote |
| A client reaches only colluders, which list each other | Accepted. A lower bound from the link or cache would let departed relays deny every quorum |
| The one relay that two quorums share loses its disk in a partition | Accepted. It needs the flood to have missed a whole side |
| A thief, a spammer or flapping holders exhaust the flood's limits, and so stop saves | A holder keeps the record beside the video whatever the flood admits. The identity key has its own rate, and is evicted last |
| An old exported key lengthens a final show, so that two readers disagree | Other keys do not count once the identity key's close is final |
| A thief evicts its own key's records, or regroups a show | Accepted until it is revoked, as it can sign video too. Only unrevoked records count toward "full" |
| Incomparable indexes fill a holder | A byte limit for each key: see [segment-indexes-on-holders.md](segment-indexes-on-holders.md) |
| `Abandoned` or `Pending` hides a saved segment, or makes a fetch wait for ever | A gap is named only after all but two holders have answered, and nobody waits for a publisher that cannot be alive |
| A show's first record expires, so the show is unknown for ever | `Expired` comes before that rule, which lapses after four hours |
| After a day off, an unreachable saved segment looks expired | Only if all but two holders have answered |
| A clock that reads 2035 for a minute empties the relay four hours later | Every reading bounds the horizon |
| A colluder feeds a young relay every record ever signed | Only during its catch-up, which is bounded. Its neighbours' comparisons leave those records out |
| Clients enumerate unlisted channels | Only overlay links may compare or fetch by ID |
| What `gust key vouch`, a standby, `--only-relay` and an exit do was unspecified | Specified |
