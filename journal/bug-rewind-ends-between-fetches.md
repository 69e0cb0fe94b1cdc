# A rewind ended while its fetch was being restarted

- **Found by:** two model testers (clients, record), on real processes.
- **Symptom:** exit 0 after the first of two shows, if the second had other renditions or a revocation arrived at that
  moment.
- **Cause:** both stop the fetch until the next maintenance, and an end marker without a running fetch meant `Ended`.
- **Fix:** `Backfill::restart_fetch` keeps the session open until a new fetch can start.
- **Test:** `rewind_continues_into_a_show_with_other_renditions`.
