# A slow application's rewind skipped saved segments

- **Found by:** a model tester (library).
- **Symptom:** A rewind that was consumed in real time had a gap of 40 saved segments.
- **Cause:** The give-up timer ran while the viewer did no I/O.
- **Fix:** The rule in [bug-rewind-abandoned-after-outage](bug-rewind-abandoned-after-outage.md).
- **Test:** The suspends of `output_equals_the_archive_after_random_faults`.
