# Two stall reasons blamed the wrong party

- **Found by:** model testers (connectors, operator), on real processes.
- **Symptom:** `relays_busy` while the streamer's uplink was too slow, and `streamer_offline` after every certificate
  had expired.
- **Cause:** the viewer had itself stopped the download of a stale feed. Expired relays kept their subscriptions, and
  sent nothing.
- **Fix:** the first is `delayed`. A relay that is no member refers its viewers, and one whose certificate has expired
  counts as unreachable. If a shorter certificate replaced the one that the viewer saw, the reason is still
  `relays_busy`.
- **Test:** `stale_feed_is_not_blamed_on_idle_relays`, `silence_of_expired_relays_is_not_the_streamers`,
  `relay_whose_certificate_expires_refers_its_viewers`.
