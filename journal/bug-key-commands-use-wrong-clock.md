# Key commands used a wrong local clock although relays answered

- **Found by:** Model testers, parts `trust` and `operator`.
- **Symptom:** `gust key delegate --network` wrote an expired key. `gust key revoke` exited 0 and missed a live key with
  a high serial.
- **Cause:** The network's time set only the serial. The key's range and the status query used the local clock, by which
  the head's key had expired.
- **Fix:** Both commands use one clock, which continues from the relays' time.
- **Cost:** None.
- **Test:** `audit::clocks::key_commands_on_a_wrong_clock_use_the_time_of_the_network`.
