# A full spool split a show, and a default fetch returned its end

- **Found by:** a model tester (publisher), on real processes.
- **Symptom:** it returned 30 of 60 MB with no note.
- **Cause:** each full spool starts a new broadcast, and the default was one broadcast.
- **Fix:** [the locator](bug-default-fetch-truncated.md) follows backlinks to an end marker.
- **Cost:** two probes for each broadcast.
- **Test:** `last_show_spans_its_broadcasts_back_to_an_end_marker`.
