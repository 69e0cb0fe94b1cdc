# The player lost its timeline after a revocation

- **Found by:** a model tester (browser).
- **Symptom:** A revoked but vouched show offered no replay, and a seek sometimes cut the timeline to the last
  broadcast.
- **Cause:** Relays announced no revoked head. Each seek also forgot the oldest stored sequence, which not every
  relay reports.
- **Fix:** A relay without an unrevoked head gives viewers a vouched one, which counts only for the range. A new
  session of the same channel keeps the reports.
- **Test:** `range_of_a_revoked_broadcast_is_available_and_outlasts_a_seek`,
  `ended_broadcast_of_the_identity_key_has_a_range_after_a_revocation`.
