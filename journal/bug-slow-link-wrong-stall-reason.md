# A slow link was blamed on the relays

- **Found by:** a model tester (library).
- **Symptom:** A file viewer reported `relays_busy`, `ended` or `unreachable`, and the last made a pinned rewind
  exit.
- **Cause:** The diagnosis ignored parts from the archive. A relay also says that it is busy while the viewer's link
  is full.
- **Fix:** While saved parts arrive, the reason is `slow_connection`. Relays that are capped but still send get that
  reason too. `gust watch` exits only if a connection failed.
- **Test:** `slow_download_from_the_archive_is_a_slow_connection`.
