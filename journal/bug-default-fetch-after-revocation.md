# A default fetch returned only what followed a revocation

- **Found by:** a model tester (clients), on real processes.
- **Symptom:** it saved 6 of 16 segments with no note.
- **Cause:** a revocation starts a new broadcast, and the default was one broadcast.
- **Fix:** [the locator](bug-default-fetch-truncated.md) follows backlinks to an end marker. No header distinguishes a restart from a pause, so a crashed run is joined too.
- **Cost:** two probes for each broadcast.
- **Test:** `last_show_spans_its_broadcasts_back_to_an_end_marker`.
