# Replays from many connections delay an old rival

- **Found by:** A model, by calculation.
- **Symptom:** After 1,000 connections have shown one valid old checkpoint each, a rival that is over 30 s old is not found in
  10 s. A current rival still is.
- **Cause:** Comparing an old header costs each home a read, so a relay offers 40 a second. Fairness between connections
  does not help if each has one header.
- **Fix:** A home remembers the digests of the headers that it writes, so a replay needs no read unless the home has restarted or the digest
  was evicted. A relay therefore offers 200 old headers a second. Reads, current offers and old offers have separate queues, and
  a current header overtakes old ones on each link.
- **Cost:** Up to 18 MB of digests on every relay that stores segments.
- **Remains:** `n` connections delay an old rival by `n / 200` s. Only a home can tell a replay from a rival, so each must travel
  there. A link drains 128 headers in a round trip, which is 200 a second at 640 ms.
- **Tests:** `old_rival_is_found_in_time_behind_single_replays_from_a_thousand_connections` and
  `known_issue_single_replays_from_three_thousand_connections_delay_an_old_rival`.
