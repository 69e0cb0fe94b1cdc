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

## Fork offers

Unchanged. In a network this lightly loaded an offer carries about one entry, and at the target they are bounded by the number of hops. Giving all channels the same checkpoint second would
merge about 40% of them here (calculated), but bring a witness all of its work in one second of five. Fewer witnesses would weaken the guarantee.
