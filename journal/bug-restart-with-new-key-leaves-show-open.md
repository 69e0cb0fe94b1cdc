# A quick restart with a newer key left the killed show open for good

- **Found by:** Two model testers (readers, recorded histories).
- **Symptom:** After `kill -9` and a restart with a newer key, about a third of the shows stayed `open`, and their fetches exited 4.
- **Cause:** The sequence up to which the new key can vouch came from the journal at the start, which lacks the segment that the kill cut.
  If that segment was saved before the holders' answers were merged, the state directory looked like a restored backup.
- **Fix:** The bound grows with each recovered segment that the run saves.
- **What failed:** Counting every spooled segment. A restored backup holds a prefix of its last segment, which the run never vouches for.
- **Test:** `a_quick_restart_with_a_newer_key_closes_the_killed_show`. Before the fix, seed 29 stayed open.
