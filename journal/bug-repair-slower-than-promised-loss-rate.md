# Repair was slower than the promised rate of loss

- **Found by:** a model tester of the operator tools.
- **Symptom:** Five relays with 906 MB lost their disks, two every 31 s, while each reported `ready`. About 22 segments were lost.
- **Cause:** Repair ran at 100 Mbit/s, newest first on every relay, so all lacked the same old segments.
- **Fix:** A receiver counts the relays that offer each missing sequence. Those with one or two copies go first, in its own
  random order, at half of the spare downlink. It reports `rebuilding`, and its listings say up to which sequence they show no
  absence. Both need a verified download, so a false offer cannot cause them.
- **Cost:** Repair can exceed 100 Mbit/s. A listing shows no absence before the start for 12 s. Bandwidth still bounds the volume
  that can be restored between losses.
- **Test:** `segments_with_under_three_copies_are_repaired_first_and_beyond_the_rate_limit`,
  `listing_of_an_emptied_relay_shows_no_absence_until_it_is_refilled`.
