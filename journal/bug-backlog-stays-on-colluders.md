# A saved backlog stayed on three colluders

- **Found by:** A model that reviewed the code, and a model tester on real processes.
- **Symptom:** After an outage of 30 s among 15 relays, 20 of 24 saved segments could not be fetched half a minute later.
- **Cause:** Copies beyond the third domain drew on the budget of spare copies: one in 4 s.
- **Fix:** A copy below the required count waits only for the offer window. See [spool-removal.md](spool-removal.md) for its cost.
- **Tests:** `backlog_outlasts_colluding_homes_soon_after_its_save`.
