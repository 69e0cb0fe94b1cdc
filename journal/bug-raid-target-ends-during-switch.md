# Viewers stayed `stalled` if a raid's target ended during the switch

- **Found by:** a model tester (clients), as a lead. Reproduced with scripted relays.
- **Cause:** a session ignores a show that ended before its start, and waits for the next.
- **Fix:** a session that follows a raid ignores only a show that ended before the notice. It plays from the last keyframe, and ends.
- **Test:** `target_that_ends_during_the_switch_ends_the_session`.
