# A change of the renditions made files and slow pipes skip video

- **Found by:** a model tester (connectors), on real processes, in three reports.
- **Symptom:** a `late` gap of up to 17 s of saved video, after a pause of the reader or the viewer.
- **Cause:** a manifest was adopted when its first part arrived, not when that played. When a change dropped the held parts,
  a pipe skipped them, and a running fetch continued beyond them.
- **Fix:** a manifest is adopted at the play position. A pipe fetches again what it held for its reader, and a fetch restarts
  if the first missing position moves back.
- **Test:** `paused_reader_loses_nothing_at_a_change_of_the_manifest`.
