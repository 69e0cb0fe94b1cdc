# Replays from many connections delay an old rival

- **Found by:** A model, by calculation.
- **Symptom:** After 1,000 connections have shown one valid old checkpoint each, a rival that is over 30 s old is not found in
  10 s. A current rival still is.
- **Cause:** Comparing an old header costs each home a read, so a relay offers 40 a second. Fairness between connections
  does not help if each has one header.
- **Why it stays:** Before that read a replay and a rival look alike, so any order of service can be filled ahead of the
  rival, and a higher rate takes the disks from saves. The remaining option is an index of every stored checkpoint's hash,
  which changes the storage format and was not built.
- **Test:** `known_issue_single_replays_from_a_thousand_connections_delay_an_old_rival` and
  `current_rival_overtakes_single_replays_from_a_thousand_connections`.
