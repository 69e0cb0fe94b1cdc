# Relays that restart with a full uplink gave no read quorum

- **Found by:** A model tester, on real processes.
- **Symptom:** After a restart at peak load, `gust shows` exited 4 for 40 to over 97 s, while every relay answered `/readyz` with 200.
- **Cause:** The catch-up on broadcast records was sent at the lowest priority, which a full uplink never reaches. `/readyz` ignored it, so a rolling upgrade went on to the next relay.
- **Fix:** A catch-up's requests and answers precede media, up to 32 kB/s with a burst of 256 kB, since any neighbour can claim to catch up. The relay is `synchronizing` until the catch-up ends, unless it has no source for a lost state.
- **Cost:** `/readyz` succeeds up to 2 s later after a start, or as much later as the records take.
- **Test:** `relays_that_restart_with_full_uplinks_catch_up_within_seconds`.
