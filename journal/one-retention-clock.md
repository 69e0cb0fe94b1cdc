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

## Outages before a restart

"Wall-clock time if the network was running" was wrong: it also counted earlier outages, so [a rolling restart after one ended repair](bug-restart-after-outage-stops-repair.md).

| Option | Result |
|---|---|
| Add each solitary downtime to the stored ages | Not built. It gives shards no clock, since they have no age |
| Store the Unix time at each expiry | Not built. An atomic write needs an fsync a minute, and the start time with the retention clock gives the same stop time |
| Store the Unix ranges of the outages, at each start | Chosen. Ages and the shards' repair window both omit them |

Downtime is recorded as an outage first, and removed once the horizon shows a running network, so a crash in between errs towards repair.
A relay knows only the outages after which it returned within a lease of the others.

## What a relay tells readers

A listing gave its retention boundary by the wall clock, so after an outage a fetch called missing video expired and exited 0. It now omits the outages too
(`saved_video_that_no_holder_supplies_has_not_expired_in_an_outage`). A reader takes the median, so that needs most relays to have had video during the outage.

A holder that returns over a lease after the others still repairs nothing (`known_issue_holder_that_returns_late_after_an_outage_does_not_repair`). Its own running time
failed above. Adopting the neighbours' outages was not built: any rule short of a majority lets colluders spread a false one, and a majority needs a new message and a log on every relay.
