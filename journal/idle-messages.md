# Messages without video

**Problem.** On 6,000 real relays, pings and their answers, fork offers and digests were 80% of the messages ([where-the-time-goes.md](where-the-time-goes.md)).
The figures here are simulated: `machines-6000.toml` at a tenth of its size, one seed, thousands of messages that honest relays received.

| | 8f5a90da | Thinned headers, later first probe | And probes that back off |
|---|---|---|---|
| Digests | 850 | 850 | 850 |
| Pings and answers | 785 | 709 | 338 |
| Fork offers and answers | 506 | 508 | 514 |
| Headers | 266 | 142 | 138 |
| All | 3,349 | 3,150 | 2,780 |

## Pings

The first guess was that every offer caused a ping, since its link had been idle before. Probing only once the answer is 750 ms late removed a tenth.
A trace showed the rest: a malicious witness answers pings and no offer, its offer stands as long as the link, and the link was probed every second for as long as the relay ran.
Each relay collected such links, which is why their number grew. The interval now doubles up to 10 s, and starts over with a probe whenever a further header begins to wait. Links that
carry channels are probed as before, so a dead upstream is found as early.

## Digests: tried, and withdrawn

A digest is also the heartbeat behind the 3 s after which a neighbour is replaced. The commit "Send an unchanged digest every few seconds" gives each link one every 2.5 to 4 s, or within a second of a
change, and probes all quiet links once one is late or all are quiet. That is 70% fewer (calculated), and with the later first probe it took 7% off the simulated relays' CPU time.

It was reverted because two tests of the test network failed with it: `repeated_want_is_answered_once` and
`relay_on_the_small_side_of_a_partition_finds_a_distant_substitute_within_two_seconds`. They were not diagnosed. `SilentRelays` also relies on some input arriving every second.

## Fork offers, at first

Unchanged. In a network this lightly loaded an offer carries about one entry, and at the target they are bounded by the number of hops. Giving all channels the same checkpoint second would
merge about 40% of them here (calculated), but bring a witness all of its work in one second of five. Fewer witnesses would weaken the guarantee.

## A second pass: the goal is a third

**Missed: 0.67 to 0.69.** The same scenario, simulated, in thousands of messages that all 600 relays received, their start included. Seeds 501 and 502 were not tuned on.
The last column also holds other changes of the same day. On seed 1 those added 21.

| Seeds 1 / 501 / 502 | c4f6bfad | e4f54582 |
|---|---|---|
| Digests | 850 / 850 / 850 | 134 / 134 / 133 |
| Pings and answers | 332 / 347 / 311 | 203 / 203 / 201 |
| `Hello` and `Welcome` | 213 / 222 / 207 | 131 / 132 / 134 |
| Fork offers and answers | 531 / 516 / 464 | 528 / 509 / 481 |
| **All** | 2,872 / 2,906 / 2,828 | 1,939 / 1,949 / 1,940 |
| All, a second, from 45 to 55 s | 31.9 / 32.2 / 31.1 | 20.8 / 20.2 / 20.7 |
| Modelled CPU-s/GB | 552 / 580 / 564 | 426 / 445 / 447 |
| Slowest revocation, ms | 171 / 173 / 166 | The same |
| Slowest proof, ms | 782 / 199 / 481 | The same |

### Digests: one probe a second

The withdrawn design slowed every link's heartbeat, and still needed a rule for a silence of all. But no link's own health is urgent: a record takes 16 paths. What is urgent is a partition,
and **any** link is a sample of that. A relay now probes its quietest link once a second, and all quiet links once an answer is 500 ms late. Digests repeat only while they differ or have changed. That alone saves 716.

- **No new message.** A digest is answered with one, unless one was sent in the last 750 ms. An older neighbour sends one a second, and so gets what it needs.
  Of 16 real relays, 0, 4, 12 and 16 were upgraded from d71aad3f: they received 15.8, 16.0, 8.4 and 2.0 digests a second, and dialled nobody in 20 s at any stage.
- **If all relays are late at once,** each link carries about a digest a second each way, which is the old rate.
- **Cost.** Isolation shows within 3 s as before. One silent neighbour among 16 takes about 10 s, and a side of a fifth up to 5 s.
- **`repeated_want_is_answered_once`,** which had stopped the first attempt, counted a gossip offer as a repeat. It had passed because that neighbour happened to become dormant first.
- Letting a neighbour's probe stand for one's own would save 30% of the rest (calculated). It was not built, since one talkative colluder could then hide a partition.

### Pings and dials

A trace of 60 relays, by cause. The three changes together save 237, and were not run one by one.

| Cause | Before | After | Change |
|---|---|---|---|
| Pings on links that carry channels | 900 | 950 | None. We had expected these to lead |
| Second to fourth pings for one offer | 1,130 | 790 | A relay that answered a ping has the offer too, so the next waits 4 s or more |
| Pings of relays whose offers are all lost | 11,300 | 4,800 | The contact timeout doubles while no offer at all is answered |
| Their dials | 4,080 | 980 | The same |
| Redials for a query | 1,010 | Under 100 | An unused link stays 28 s, not 10 |

The third and fourth rows are the lab's colluders, which run the honest code and drop its offers. An honest relay would do the same in an overload of all, where offers are the lowest class of work.

**Closing idle links sooner was the wrong guess.** A link without channels sends nothing, and each further witness is needed every 25 s, so closing it after 10 s bought a handshake each time.
A feed that reuses a quiet link now pings it at once, so a dead one shows as early as a dial would.

### Fork offers: second attempt, no gain

Seed 501, scratch builds. Three of the variants fail P7 at 1.51 or 1.52, as c4f6bfad does on this seed.

| Groups | Checkpoint second | Offers | All |
|---|---|---|---|
| **32** | **By channel** | 258 | 1,949 |
| 8 | By channel | 221 | 1,851 |
| 128 | By channel | 254 | 1,987 |
| 32 | The same for all | 234 | 1,896 |
| 16 | The same for all | 235 | 1,892 |
| 8 | The same for all | 213 | 1,828 |

The earlier estimate of 40% for one checkpoint second was wrong: it is 9%. Fewer groups put several lanes behind one contact, so that one colluder drops them all. Neither was kept.
Only 8% of the traced queries were repeats, so a contact's cache of confirmations was not built. Nor were offers without an answer, which [were tried before](fork-detection.md#why-claims-and-reports-both-stay).

### What stands in the way

On seed 501 a third is 969. Fork offers and answers (509), headers (205), the remaining digests (134), viewers' checkpoints (93) and parts (90) alone are 1,031.
Each relay that is shown a checkpoint needs six offers and six answers within the second, and with about five channels a relay there is nothing to batch. Less needs a weaker guarantee: fewer lanes, or later ones.

The bound on work is relative to the healthy rate, so the worst relay's ratio rose: from 2.3-3.3 to 3.5-5.6 here, and by up to 0.13 in eight resilience scenarios (one seed each).
Their recovery times stayed within 0.7 s, and their live shares did not fall.

### On separate machines

**Question.** The kernel's packet path leads a real relay's profile, and loopback does not have it. Do real relays on separate machines receive as few messages as the simulator says, and how much CPU time does that save?
The tenth needs 11 machines of four cores for its 600 relays, and four for the clients.

Real, c4f6bfad against 973a6023, alternating twice with seed 601, and round trips of 90 to 230 ms between four sites. All four runs kept every property, with viewers 100% live.

| | c4f6bfad | 973a6023 |
|---|---|---|
| CPU seconds of the 11 relay machines for a whole run, from `/proc/stat`, with their kernels and tunnels | 1,687; 1,610 | 1,380; 1,288 |
| Part p99, ms | 557; 541 | 528; 492 |
| Worst cohort p99, ms | 639; 627 | 623; 623 |
| Slowest revocation, ms | 181; 193 | 272; 483 |
| Slowest proof, ms | 307; 213 | 223; 483 |

**The machines need 19% less CPU time,** where the model gave 21 to 23%. The slowest revocation was later in both runs, which the simulator does not show, and which was not traced.
**The counts of messages are lost:** the reports were too large to copy, and we noticed that only after giving up the machines. The machines cost 9 core-hours.
