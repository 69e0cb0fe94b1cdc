# A restart after an outage ended the repair of retained video

- **Found by** a model tester, on real processes: five relays were off for 3 h, returned, and were restarted one at a time. Crashes then took all copies within four running minutes of the save.
- **Cause:** a relay that had been off alone took the wall-clock time since the save as the age, and so counted the earlier outage of the whole network too.
- **Fix:** each relay stores the outages that it has observed (`OutageLog`), and omits them from that time. See [the design](one-retention-clock.md).
- **Test:** `rolling_restart_after_an_outage_does_not_end_repair` had three holders in place of five.
- **Cost:** a file of at most 1.1 kB, written once or twice at a start.
