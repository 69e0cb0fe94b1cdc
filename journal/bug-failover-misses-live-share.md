# A failover on long lossy paths misses the live share (open)

- **Found by:** A sweep of the lab ([replication-queue.md](replication-queue.md)).
- **Symptom:** 7 of seeds 8000 to 8191 miss 99.9%, with outages of at most 4 s (simulated). The change for slow uplinks left
  that count the same, and lowered the worst seed from 96.7% to 90.3%.
- **Cause:** In the seed that was traced, two homes crashed, and the other three each took the push and forwarded late or
  not at all. At a round trip of 250 ms with slow start, a turn took up to 2.4 s.
- **Failed attempts:** Trying substitutes sooner (a penalty of 300 ms instead of 1 s) failed on 11 seeds. So did earlier and
  wider hedges.
- **Test:** `known_issue_withholding_homes_on_long_lossy_paths_stall_viewers`.
