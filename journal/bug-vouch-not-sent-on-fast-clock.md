# `gust key vouch` sent nothing from a machine with a wrong date

- **Found by:** A model tester (operator tools).
- **Symptom:** With a clock 30 days ahead it exited 0 without contacting a relay, and the video stayed revoked.
- **Cause:** It omitted the vouches for sequences over 72 hours before the local time. Relays can also hold older ones, from a late spool.
- **Fix:** The filter is deleted.
- **Cost:** With a network file, a vouch for an old recording needs the relays.
- **Test:** `a_vouch_reaches_the_relays_however_old_the_local_clock_makes_its_segments`.
