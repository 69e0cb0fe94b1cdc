# A rewind on a slow link played nothing

- **Found by:** a model tester (library).
- **Symptom:** At 300 kbit/s, a rewind of a 2 Mbit/s show wrote nothing and never exited.
- **Cause:** It dropped its holders after 7 s, and gave up after 10 s.
- **Fix:** As in [bug-busy-relays-make-rewind-skip](bug-busy-relays-make-rewind-skip.md).
- **Test:** `rewind_with_two_silent_relays_skips_lost_segments_in_time_but_not_slow_ones`.
