# A standby never took over while three homes were dead

- **Found by:** A model tester (publisher-fixes).
- **Symptom:** It signed nothing for 60 s after the primary was killed, and printed no warning.
- **Cause:** The fix for [a start in an outage](bug-waiting-encoder-starts-in-outage.md) required most of the homes, although the
  primary had been seen through other relays.
- **Fix:** Most of the relays that answered when the head last advanced are enough too. Otherwise a warning says why it waits.
- **Cost:** If most of them fail together with the primary, it still waits, since that is what a partition looks like.
- **Test:** `a_standby_takes_over_through_the_relays_that_showed_it_the_primary`.
