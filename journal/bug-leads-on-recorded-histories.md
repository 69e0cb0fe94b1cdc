# Leads from recorded histories

A model tester of 0.5.0 left these leads. A model matched each to the later code and its tests. Only the viewers' were tried again.

| Lead | Result |
|---|---|
| A pinned fetch said "busy" after 20 s on loaded CPUs, once in 2,106 | Not tried again. [Pinned fetches now wait for a busy relay](bug-pinned-fetch-gives-up-on-busy-relay.md) |
| Fetches on capped relays exit 1 as "busy" before their 5 minutes | [Fixed](bug-pinned-fetch-gives-up-on-busy-relay.md), and [a short fetch goes first](bug-slow-fetch-beside-rewinds.md) |
| Capped relays save segments after over 10 s | Open: `known_issue_reduced_bandwidth_delays_saves` |
| `gust status` says `offline` beyond a partition | [Fixed](bug-status-offline-after-slow-answer.md), also [as it heals](bug-status-offline-as-partition-heals.md) |
| After a full spool on a limited uplink, viewers are live only after 46 s | [Fixed](bug-uplink-dip-slow-recovery.md). The further broadcasts [count as one show](bug-full-spool-splits-broadcast.md) |
| A publisher on a limited uplink needs 43 s to save a backlog of 12 s | No fix: the live edge goes first, and the backlog gets the rest of the uplink |
| Viewers are live up to 5.8 s after a partition or an outage of all relays | Open: `known_issue_one_way_partition_stalls_viewers`, `known_issue_recovery_near_cpu_saturation_is_slow` |
| `gust raid` refuses a live target whose status is slow | [Fixed](bug-status-offline-after-slow-answer.md) |
| A default fetch returns the previous show if the reachable relays lack the last | [Fixed](bug-default-fetch-truncated.md) |
| A rewind that starts while relays return one by one skips its first segments | Not reproducible: `rewind_waits_for_first_segments_whose_holders_return_one_by_one` |
| A show without a link makes its predecessor on silent relays "never published" | A fetch [needs a quorum](bug-default-fetch-truncated.md) for that. The start of a rewind [is fixed](bug-rewind-hides-unlinked-first-show.md) |
| A revocation also revokes a key that is exported while the command runs | As documented: it revokes every key issued so far, and any newer one that has signed the head |
