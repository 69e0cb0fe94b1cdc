# A backlog was deleted at its third receipt

- **Found by:** A model that reviewed the code, and a model tester on real processes.
- **Symptom:** After an outage of ten minutes, 24 of 24 saved segments were lost, and the publisher exited 0.
- **Cause:** A saved segment was removed 600 s after its end, whatever its copies.
- **Fix:** That time ends only the offers of spare copies. A file stays until it is spread, or for two hours from its save.
- **Tests:** `backlog_outlasts_colluding_homes_soon_after_its_save`.
