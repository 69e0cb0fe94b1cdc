# A clip with appended boxes verified

- **Found by:** a model tester (clients), on real processes.
- **Symptom:** a clip with an appended `uuid` box of the C2PA type and 1 MB of foreign data verified as exported by the streamer.
- **Cause:** `Layout::read` skipped every box of that type, and the C2PA hash excludes them too.
- **Fix:** only the box after `ftyp` is skipped, and only if its purpose is `manifest`.
- **Cost:** None.
- **Test:** `clip_with_a_further_box_of_the_c2pa_type_is_rejected`.
