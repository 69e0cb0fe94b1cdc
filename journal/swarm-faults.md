# Faults found in live delivery

Each has a regression test in `crates/gust-swarm/tests/swarm/live`.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| Three parents that announce parts and withhold them held a relay forever | Health followed headers alone | A part that is missing for 700 ms adds upstreams | `one_honest_home_is_enough` |
| Four such homes kept the fifth from asking the publisher | Each change of source restarted every deadline | A fixed limit from the first header, extended only while parts arrive | the same |
| A relay left a slow honest parent for a prompt malicious relay | Both had the highest penalty, and the malicious relay's headers came first | Delivered parts reduce the penalty, and only a better record is promoted | the same |
| A relay cut off from all lower ranks found no detour in a small network | Every reachable relay was already a passive upstream | A passive upstream can become the detour | `relay_cut_off_from_every_lower_rank_takes_a_detour` |
| A home with a waiting viewer received a broadcast's first part twice | It had asked another home to push before the publisher chose it | A home waits for an announcement before it picks a source | `viewer_waiting_on_any_relay_receives_every_part_once` |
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

The guess that repair traffic caused the slow recovery was only partly right. By then about 22,000
connections could each hold 1 MiB of stale parts, which the state machine cannot recall. The send
queues now drop media by age.
