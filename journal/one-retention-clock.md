# One clock for retention, repair and the handover

Relays keep a segment for two running hours, but offered it for two wall-clock hours. After a long outage they retained video that nothing repaired.

| Option | Result, in virtual time |
|---|---|
| Count every stored segment as pending in `leave` | Not built. It waits for two hours and repairs nothing |
| Age by the relay's own running time alone | Built first. Two existing tests failed: a relay that had restarted was 200 s behind, and copied a segment back to both relays that had just expired it. By extension, every relay that was off for over 90 s would send its whole volume to four to eleven others, each of which keeps it for two more hours |
| Receivers remember what they have expired | Not built. It needs state for as long as any relay can be off, and new holders have none |
| A start time in every lease | Not built. It is exact, but adds a field to every renewal |
| Own running time, and wall-clock time if the network was running when the relay started | Chosen. No message changes |

A starting relay already learns whether the network ran without it: the lease horizon is current only if most relays have run for a whole lease.
If so, it counts its downtime for the segments of earlier runs. A relay that leaves ignores that, and hands over all that it retains.

The horizon says nothing about older outages. A relay that starts over a lease after the network returned does not repair video from before the
outage, although the earlier ones do. If all holders of a segment were off alone, it is served but repaired only within two wall-clock hours.

It costs one entry of about 12 bytes for each repaired segment, and one more fsync for each batch of such writes.
