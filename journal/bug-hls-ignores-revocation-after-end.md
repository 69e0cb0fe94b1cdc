# The HLS gateway served revoked segments after a signed end

- **Found by:** A model tester, on real processes.
- **Symptom:** Nine segments were served up to 16.5 s after `gust key revoke`.
- **Cause:** The drain after the end was a second loop, which did not poll the watcher.
- **Fix:** The drain is a deadline of the main loop, with the watcher paused.
- **Test:** `hls_gateway_receives_a_revocation_while_it_drains`.
