# Faults found in live delivery

Each has a regression test in `crates/gust-swarm/tests/swarm/live`.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| Three parents that announce parts and withhold them held a relay forever | Health followed headers alone | A part that is missing for 700 ms adds upstreams | `one_honest_home_is_enough` |
| Four such homes kept the fifth from asking the publisher | Each change of source restarted every deadline | A fixed limit from the first header, extended only while parts arrive | the same |
| A relay left a slow honest parent for a prompt malicious relay | Both had the highest penalty, and the malicious relay's headers came first | Delivered parts reduce the penalty, and only a better record is promoted | the same |
| A relay cut off from all lower ranks found no detour in a small network | Every reachable relay was already a passive upstream | A passive upstream can become the detour | `relay_cut_off_from_every_lower_rank_takes_a_detour` |
| A home with a waiting viewer received a broadcast's first part twice | It had asked another home to push before the publisher chose it | A home waits for an announcement before it picks a source | `viewer_waiting_on_any_relay_receives_every_part_once` |
| A relay that joined a channel with two such homes took 2.5 s to get a part | Each acceptance carried a new head and hid the silence, and idle relays were preferred as parents | Acceptances do not count as progress, and reported load plays no part in choosing a parent | `cold_relay_soon_gets_past_homes_that_only_accept` |
| A part was lost although an honest parent had it | It was asked before it held the part, and the other attempts went to malicious ones | A request waits for the part, each supplier is asked once, and attempts are not capped | `one_honest_home_is_enough` |
| On the small side of a partition, viewers stalled for up to 12 s | The search for substitutes advanced five entries at a time and stopped at 30, and the publisher had gone further | It advances 15 at a time, to 64, when upstreams are unreachable | `relay_on_the_small_side_of_a_partition_finds_a_distant_substitute_within_two_seconds` |
| A rival of a 20 s old part went undetected until a partition healed | The relay had evicted the header with the part, and the homes were unreachable | 256 headers outlive their parts | `old_rival_is_found_with_and_without_the_homes` |
| The random scenario that showed it (seed 830) still failed | The part rate was a wrong guess: the relay had left the channel in between, and dropped its headers | A history of 32,768 headers for the whole relay. The proof took 77 ms instead of 12.6 s (simulated) | `rival_is_found_without_the_homes_after_the_relay_has_left_the_channel` |
| Congestion multiplied relay-to-relay traffic | Late and withheld parts look alike, so every timeout requested the part again | See below | `congestion_on_every_link_does_not_multiply_the_traffic` |

## Congestion

Simulated: `raid.toml`, seed 1, with every relay cut to 60 Mbit/s for 15 s. That leaves about a
third of the needed capacity, and the relays are not told. One run each.

| Change | Relay backlog offered during the overload | Time from its end to 99% live |
|---|---|---|
| None | 9.8 Gbit/s | over 21 s |
| Timeouts double while requested parts arrive twice; fewer forwarded witnesses | 6.2 Gbit/s | 17 s |
| Later attempts for one part wait longer | 5.9 Gbit/s | 15 s |
| No more backlog on a link whose queue holds a `Ping` for over 800 ms | 1.8 Gbit/s | 19 s |
| Congested relays skip stale parts (removed again: little gain, and it drops parts) | 1.3 Gbit/s | 17 s |
| Send queues drop media by age, beside other changes to failover | 1.6 Gbit/s | over 21 s |
| One repair budget for the whole relay, and one request per supplier | 0.2 Gbit/s | 9 s |

Every fix but the last only delayed the requests, which were then all served at once when capacity
returned: 8 Gbit/s of stale parts. A single feed cannot tell congestion from withholding, but a
relay can, because congestion hits all its feeds together. It now requests at most a quarter as many
parts as are announced to it, and beyond that skips to the live edge. Without malicious relays,
recovery takes 5 s.

Still open: during such an overload almost no viewer is live, where a third could be. Relays admit
by their configured bandwidth and do not shed viewers when the real one falls.

## Dials in an overload

On 1,000 saturated machines, one relay dialled about 7,000 times (real processes). A dial timed out
after 2 s and was repeated at once, so handshakes that needed longer used CPU and never finished.

A plain exponential backoff, or a timeout that grows with each failure, would delay recovery after a
partition by up to its own length. A token bucket would be spent on the unreachable side of a
partition. Neither was built. The relay instead limits the dials in progress, with separate limits
for first dials and redials: while dials time out, that allows about 20 redials a second, and once
they succeed the slots are free after two round trips.

The first version gave the long timeout only to redials beyond the first 32, and its unit test
showed that the others never connected. Now one redial in progress probes with 8 s, and the timeout
of all dials follows the latest handshake that succeeded. The tests are in `dial_budget.rs`. The
change has not been run on saturated machines.
