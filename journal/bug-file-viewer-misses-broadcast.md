# A waiting file viewer missed a whole broadcast

- **Found by:** a model tester (clients).
- **Symptom:** A broadcast that fell within a suspend left an empty file, no gap and no exit.
- **Cause:** Only a fresh header gave the session a position, and without one it never asked the archive.
- **Fix:** A recording that has released nothing goes back to the time of its own start: if a stale head or a first
  part's link shows later video, and after a revocation or an outage of all relays, when no head may be announced.
  Cost: it then polls the archive while it waits.
- **Attempts:** A stale head alone was not enough. The seeded test found restarts within the outage, and relays with
  no head.
  A longer search found a broadcast that reached only the archive, so a recording also goes back after 60 s on an
  offline channel. It then searches at growing intervals of up to a minute.
- **Test:** `waiting_recording_gets_a_broadcast_that_fell_within_its_outage`.
