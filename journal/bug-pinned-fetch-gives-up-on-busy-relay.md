# A pinned fetch gave up on a busy relay before its 5 minutes

- **Found by:** a model tester (history), on real processes.
- **Symptom:** 7 of 9 pinned fetches beside 40 rewinds on capped relays exited 1.
- **Cause:** the holders' answers queued at the busy proxy, so they timed out and counted as silent.
- **Fix:** the proxy's `Busy` also counts for the holders behind it. 9 of 9 then succeeded.
- **Test:** `holders_behind_a_busy_proxy_are_busy_and_not_silent`.
