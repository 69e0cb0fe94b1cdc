# A default fetch returned only what followed a revocation

- **Found by:** a model tester (clients), on real processes.
- **Symptom:** it saved 6 of 16 segments with no note.
- **Cause:** a revocation starts a new broadcast, and the default was one broadcast.
- **Fix:** [the locator](bug-default-fetch-truncated.md) follows backlinks to an end marker. A first version also joined crashed runs, which changed what `last`
  returns after a restart. A key change that neither an expiry nor a revocation explains now ends the show, with a note.
- **Cost:** two probes for each broadcast.
- **Test:** `last_show_spans_its_broadcasts_back_to_an_end_marker`.
