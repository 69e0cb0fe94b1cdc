# A vouch for a standby's few seconds hid the rest of the primary's show

- **Found by:** a model tester, on real processes.
- **Symptom:** after `gust key vouch` for a revoked standby, 20 later segments of the primary "lost a fork", although they had no rival.
- **Cause:** the broadcast of lower authority lost everything from the first shared sequence on. That rule is meant for a thief's tail.
- **Fix:** a broadcast that the identity key states loses only the shared sequences.
- **Test:** `a_fork_of_two_broadcasts_costs_only_an_exported_key_its_tail` in `gust-log`.
