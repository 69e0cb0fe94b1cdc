# A paused publisher could not spread its backlog

- **Found by:** The model that changed the spool, when it ran the publisher's tests with wide storage.
- **Symptom:** Among 20 relays, a spool that an outage had filled dropped 9 saved segments.
- **Cause:** The links for copies beyond the fifth were opened only during a broadcast, which the full spool had interrupted.
- **Fix:** They are also opened before a start, if a saved segment lacks a copy.
- **Tests:** `a_full_spool_pauses_input_and_drops_nothing`.
