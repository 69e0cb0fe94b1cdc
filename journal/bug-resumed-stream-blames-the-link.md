# A stream that resumed had false stall reasons

- **Found by:** a model tester (browser).
- **Symptom:** On loopback the player showed "Connection too slow" or "Relays busy" for up to 3.5 s.
- **Cause:** The time for the backlog and a new proof looked like slow delivery.
- **Fix:** For 4 s after an interruption no link or relay is blamed, unless a relay has refused. Cost: a true reason
  comes that much later.
- **Test:** `return_of_the_publisher_is_not_blamed_on_the_link_or_the_relays`.
