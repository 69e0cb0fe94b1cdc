# One connection for each peer?

**Problem.** The overlay, the swarm, repair and shards each dial their own connection: 5.4 for each peer at 50 relays.

**Trial.** The commit "Try sharing the connections between two relays" maps the archive's links onto one connection ("storage"), or onto the live link ("all"). The overlay stayed
apart, since a revocation must not queue behind video. Simulated, at 200 ms parts; connections are those that a relay has accepted from relays, without the overlay's.

| Scenario, seeds | Sharing | Connections | Dials, thousands | p99, ms | Worst cohort, ms | Relay CPU, s/GB |
|---|---|---|---|---|---|---|
| `wide-storage`, 30 relays, 11 to 13 | None | 66, 65, 66 | 3.2, 3.5, 3.0 | 426, 395, 403 | 434, 424, 420 | 29.8, 32.1, 26.0 |
| | Storage | 52, 51, 53 | 3.1, 3.0, 2.5 | 428, 381, 373 | 434, 420, 412 | 29.8, 31.8, 26.0 |
| | All | 28, 28, 28 | 2.1, 2.1, 1.5 | 424, 387, 387 | 432, 424, 426 | 29.7, 31.5, 25.9 |
| `raid`, 40 relays, 11 and 12 | None | 82, 85 | 6.7, 7.0 | 893, 856 | 1,327, 1,253 | 5.9, 6.1 |
| | Storage | 63, 64 | 5.4, 5.7 | 639, 852 | 1,147, 1,352 | 5.8, 6.0 |
| | All | 38, 38 | 4.5, 4.6 | 922, 848 | 1,466, 1,434 | 6.0, 6.2 |
| A tenth of `machines-6000`, 600 relays, 1 | None | 42 | 70 | 700 | 893 | 496 |
| | Storage | 42 | 69 | 700 | 893 | 495 |
| | All | 45 | 77 | 717 | 913 | 528 |

**What bulk data costs live parts:** nothing that these runs can show in a quiet network, and perhaps 10 to 15% of the worst cohort's p99 in the raid (two seeds). Shards and repaired segments mostly travel
from the dialler, and live parts toward it, so they seldom share a direction.

**Choice: separate connections.** Sharing halves them only where every relay is every other's peer, and there they number under a hundred. At 600 relays the subsystems have different peers, so
nothing is saved, and an archive link that is kept open as a live link costs more. CPU time never fell. Sharing also ties failures together: the archive closes a link to withdraw its queued offers,
and the swarm closes one that misses a ping. Not measured: 600 relays with the target's five channels for each relay, where the homes' repair links duplicate their live links.
