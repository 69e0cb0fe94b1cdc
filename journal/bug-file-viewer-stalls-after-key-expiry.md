# A file viewer stalled once the last key had expired

- **Found by:** a model tester (clients).
- **Symptom:** After a suspend past the expiry, the file had 29 of 120 records, and the viewer never exited.
- **Cause:** No header resumed, so the deadline had always passed, and each search was settled before a listing
  arrived.
- **Fix:** The rule in [bug-rewind-abandoned-after-outage](bug-rewind-abandoned-after-outage.md). A signed link
  between broadcasts now counts without a live head too.
- **Test:** `recording_gets_the_rest_after_the_last_key_has_expired`.
