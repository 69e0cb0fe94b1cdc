# The repair budget after an outage

The repair budget and the backoff were removed in `daf29d3`: see [relay-scheduler.md](relay-scheduler.md).

**Problem.** On 26 machines, a pinned viewer stalled 16 s after every relay had restarted
([audit.md](audit.md), finding 43). For 12 s its relay passed on about 70% of the parts, the share that one
malicious home delivered, although two honest homes had them all. The viewer took the rest from the archive,
and fell further behind.

## Cause

The simulator did not show it, and the record held no relay's messages. The audit's workload was therefore
run on one machine, in 26 network namespaces joined by a user-space delay line, with every message logged.

The [repair budget](swarm-faults.md#congestion) allows 300 parts, and one more for each four announced. It
took its own exhaustion as proof of congestion, which was wrong in three ways.

1. A first request for a backlog was charged like a retry. Seven channels of 25 parts each, and a few changes
   of source, spent the budget within 2 s of a restart. It then stayed near its limit for over 20 s.
2. A channel whose publisher had died left a hole that nobody held. Its requests cost 5 parts a second.
3. While the budget was spent, a source was kept as long as it delivered anything in 2.5 s. One that skipped
   over a quarter of the parts thus kept the budget spent, and itself in place.

A spent relay also stopped searching when only a publisher sent it headers, and refused a viewer that had no
other honest relay.

A false lead: the first delay line had one thread for each site, and saturated at every recovery. Transfers
took 2 to 3 times as long, which looked like a fault of BBR. A lone connection showed normal slow start.

## Options

Simulated: `raid.toml` with every relay cut to 60 Mbit/s for 15 s, which is what the budget exists for.
Means of seeds 1 to 4, or 1 to 6 for the first row and for A, B and C together.

| Change | Viewer-seconds not live | Live 5 s after the overload |
|---|---|---|
| None | 31,335 | 93% |
| A: first requests, and those after the third, are free | 32,518 | 84% |
| B: each prompt part earns a repair | 33,375 | 79% |
| C: a spent relay may change source every 2.5 s | 31,297 | 95% |
| A, B and C | 34,502 | 71% |
| C, with the search and admission fixes | 31,338 | 95% |
| Also A, but only until half of the budget is used | 32,100 | 93% |
| **Also B, but only while seven of eight parts are prompt** | 31,785 | 90% |
| Also 100 ms more for a source's backlog with each part delivered | 32,100 | 87% |

A and B without conditions feed the rush that follows an overload. The last change gained nothing elsewhere.

Real processes in the namespaces, eight channels, four power losses and one partition, one run each:

| | Median return to `live` after a power loss | Slowest of 63 viewers |
|---|---|---|
| None | 2.3 to 2.6 s | 3.1 to 4.1 s |
| A, B and C | 2.1 to 2.5 s | 3.1 to 3.9 s |

The usual recovery barely changes; the gain is the rare lock-in.
`source_that_skips_parts_is_replaced_after_the_repair_budget_was_spent` fails without the changes.

## Further faults that the namespaces showed

Full audit runs with fresh seeds, on a machine that other work kept at a load of 90 to 260. Five of the first eleven failed.

| Fault | Fix |
|---|---|
| A pinned viewer was live 6.6 s after a partition healed. Its polls kept its relay's tunnels open through the partition, and TCP retransmitted only 4.8 s after the heal | A tunnel that owes a listing for 2.5 s is closed, and dialled anew |
| 5.7 s after a power loss. The viewer's oldest missing segments queued behind newer ones that the live path also supplied | The newest are deferred |
| 6.6 s after a power loss. The publisher pushed its backlog to the first home that accepted, 180 ms away | It waits briefly for a nearer one |
| A saved fragment was unreachable, in three runs | [fragments.md](fragments.md) |

One of the next six runs stalled a pinned viewer for 1.7 s through the other congestion control, the backoff. A malicious
source answered 30% of the time with one old part, which had once been requested. Each copy counted as a late duplicate,
and the failover timeout grew from 0.3 s to about 3 s. A part now counts once for each sender, and one sender can
raise the timeout to 1.2 s at most. Limits of 0.3 and 0.6 s broke `congestion_on_every_link_does_not_multiply_the_traffic`,
with 94% and 52% duplicates against its 50%. Two colluders can still reach 4.8 s while they have requested parts to repeat.

Two more of those six reported P7, at 1.50 and 2.05 times. Their message logs show a steady five parts a second.
The harness could sample the sockets only every 3 s on that machine, and missed the bytes of those that closed.
