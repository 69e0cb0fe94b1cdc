# Churn in the lab

**Problem.** Volunteers' relays leave, sleep, move and sit behind firewalls. A scenario could only list crashes and late groups by hand, and had no way to change or block an address.

## Decisions

| Choice | Alternative | Why |
|---|---|---|
| The plan fixes the times, and the director picks an honest relay when one is due | Fixed victims | Colluders are chosen during the run. Replacing them with honest relays would lower their share |
| The number of changes follows from the rate | A Poisson count | Every seed then has the stated churn. The times are still independent, so changes coincide |
| A replacement gets the network file and its seeds | Five random first relays, as other relays have | A new operator has the file, and five relays may all have left |
| Seeds and links keep their first addresses | Refreshing them | Nobody is assumed to tend the network |
| A relay that moves restarts with its new address | Letting it learn the address from its peers | Learning needs IP addresses in the simulator, which it lacks. This is still open |

The checker now separates running from listening. A relay behind a firewall must still learn every revocation and proof, but gives no honest path to a new connection. A moved relay counts as listening after 10 s, and never again for a party that has only its old address.

## Work over its bound

With a third of the relays replaced in nine minutes, one node had done 7.6 times its bound. `replacement.toml` reproduced it with 4.1 (simulated, seed 1). The node was a replacement in its first 10 s: 1,491 messages, where 360 were allowed.

- **The product.** It and all 16 neighbours reconciled the roster with each other at once: 315 answers, 268 queries and 226 batches of records. The roster now has an exchange of its own.
- **The checker.** The bound was a rate for each subscriber or channel. A third of the new relay's later messages are digests, pings and pongs, which depend on neither. Older relays were covered by their own healthy rate, but a new one has none, and went on sending about twice what its first bound allowed. It is now credited with the healthy rate of the median relay.

With both changes the worst ratios are 1.7 for the signature checks of an original relay, and 1.6 for the messages of a replacement during the audit.

## The first run of `volunteers.toml`

Simulated, seed 1, with leases of 60 s: 120 of 200 relays are replaced in twelve minutes. Viewers were live 100.000% of the time, and none of the 300 audited segments was lost. The run fails P4: 25 segments, the first at 451 s, were called saved on ranks that no fetch searches. Whether the product or the checker's model of the roster was wrong was never found out. The rule itself went when a save came to count on any relay that its record names, and the violations with it.

## What still exceeds the bound on work

Traced with `--trace`, simulated, seed 1 of each scenario.

| Run | Ratio | Cause |
|---|---|---|
| `quarter-lost.toml`, a relay 13 s after the loss | 4.5 | The product. While homes were dead, fork comparison fell back to gossip: about 600 `Compare` messages sent in 10 s and 450 received, where there had been none. That gossip has since been paced |
| `volunteers.toml`, a relay during the audit | 1.8 | The scenario. It was one of six seeds, and answered 200 cold fetches in 10 s, which no healthy period has |
| `replacement.toml`, a replacement | 1.7 | The checker. The relay sent 3,000 to 4,200 messages in every 10 s from its first minute on, many of them a popular channel's headers. An original relay would have had that as its own healthy rate |
| `replacement.toml`, a viewer | 1.5 | The start of a rewind, with 56 dials of which 40 connected, is judged by the allowance for a join |

The last three are no multiplication of work by a fault, and the checker was left as it is. The worst relay of `volunteers.toml`, at 2.7 times its signature checks, is also a replacement, and was not traced.
The scenario's healthy period is only the ten seconds before the first change.

## Eight unseen seeds

`volunteers.toml`, simulated, with fetches and viewers that read broadcast records, and with orders of leased relays.

| Seed | Live | Of 300 audited segments, not fetched within 10 s | Violations |
|---|---|---|---|
| 101 | 100% | 4 | P4: fetches of 10.0 to 11.8 s |
| 102, 104, 106, 108 | 99.998% or more | 0 | None |
| 103 | 100.000% | 5 | P4: fetches of 10.4 to 12.3 s |
| 105 | 99.986% | 3 | P4: 10.2 to 12.6 s. P5b: outages of up to 9.2 s, at least two among only malicious sources |
| 107 | 99.946% | 14 | P4: those listed took 10.3 to 15.6 s. P5b: several viewers for 17 s each |

These were not traced. The slow fetches are by cold clients whose seed list dates from the start, so many of its relays are gone and a fifth collude. The reports do not
show that every segment that missed its 10 s still existed. The model's `volunteers` family, which checks the disks and has no limit on bandwidth, lost none in ten seeds.

## Why those fetches were slow

No segment was lost: every fetch that the promise covers returned the right bytes, late. The traces showed one cause. Colluders never leave, so after six hours they are about half of the
seeds that still answer. A fetch asked five seeds, and when those were dead or colluding it got an order of colluders, each of which claimed the segment and withheld it.
It asked the other seeds only at its widest scope, once every claim had timed out. A viewer already asked them all at the first widening, after 1.6 s, and now a fetch does too, which deletes a condition.

Simulated, with the six hours' replacements in two minutes, 300 cold fetches:

| Seed | p90 before, after | Slowest before, after | Over 4 s before, after |
|---|---|---|---|
| 107 | 3.7, 2.1 s | 11.2, 2.7 s | 12 or more, 0 |
| 108 | 1.3, 1.2 s | 6.9, 2.6 s | 4, 0 |

Three fetches of seed 107 fail either way. The checker finds no honest relay that they can reach among their 16 seeds.

With that change the whole scenario passes on seed 107, which had 12 such violations.

**Seed 105 had an outage.** Six viewers of one channel stalled for 10 to 13 s. The publisher's trace shows its homes declining to spread blocks, so that it
uploaded shards itself, on an uplink of six times the stream. Then its push home left. For 15 s it changed the push home about once a second and sent parts to
several homes, while its dials took seconds. That its own uplink was full is inferred from those delays, not measured.

## Ten more seeds

Simulated, after shards came to [wait for an idle uplink](backup-copies.md#shards-on-the-same-uplink). That change removes the suspected cause of seed 105, which now passes with viewers live throughout.
Seeds 201 to 204, 209 and 210 of `volunteers.toml` keep every property. Viewers are live 99.993 to 100% of the time, no audited segment is lost, and all 1,800 fetches succeed, with a p99 of 2.3 to 2.8 s.
With 50 ms parts a seed takes about 15 minutes of CPU time. Seeds 205 to 208 ran later, at e159984f, and **the goal of ten clean seeds is missed:**

| Seed | Result |
|---|---|
| 206, 208 | Every property holds, viewers are live throughout, and every fetch succeeds |
| 207 | Every property holds, but 3 of 300 fetches fail or have not finished at the end. The checker counts them as lost outside the promise. Several of their holders had left or collude, and so had most of the clients' seeds |
| 205 | Fails P5b and P8. From 695 s on, viewers of one channel stall for up to 47 s, and the live share is 99.79%. Two segments of that time were acknowledged only by three colluders each, and their fetches had not finished at the end |

Seed 207 was not traced. In seed 205, `--trace streamer:20` shows the publisher pushing both segments to a colluder, which acknowledged them. After 2 s it stored each on two more
homes, which also colluded, and so had receipts from three domains and reported `saved`. Its other homes kept asking it for the parts, and it answered `Unavailable`, since they had left its live buffer.
It sent neither segment to any other relay in the remaining 35 s or more, although it should keep a segment until that has five copies and its shards. The trace does not show whether it
still held them. This is open. The next step is to find why it offers such a segment to none of the homes that lack it.

`quarter-lost.toml`, seed 201: viewers are live throughout, and all 1,000 audited segments fetch, with a p99 of 1.4 s.

## Seeds 205 and 207, traced

Seed 205 was a publisher whose [lookups colluders had taken over](bug-lookups-captured-by-colluders.md), and seed 207 a fetch that [tried only 16 seeds](bug-fetch-tries-only-16-seeds.md).
With both fixes, the spool's new rules and the [checks of the publisher's duty](checking-the-publishers-duty.md), all 600 fetches of the two seeds succeed (simulated). **Both seeds still fail,** each for another reason, and neither was traced:

| Seed | Live | Violation |
|---|---|---|
| 205 | 99.999% | P4: 67 segments of channel 17, from 566 s on, had no spread block 120 s after their save. Those listed had five or six plain copies |
| 207 | 99.968% | P5b: one viewer, whose link named two colluders and whose only sources colluded, was not live for 66 s |

On the unseen seeds 301 and 302, viewers are live throughout and every fetch succeeds. Each fails P4 as seed 205 does, with 12 segments that were not spread after 120 s.
No file was deleted early. The cause is open: the next step is `--seed 301 --trace streamer:3`, from 620 s on.
