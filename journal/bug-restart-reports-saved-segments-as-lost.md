# A restart reports saved segments as unsaved after a full state directory (open)

- **Found by:** A model tester (operator).
- **Symptom:** The state directory was full and the publisher was killed. Its next run emitted `abandoned` for 11 segments and exited 1,
  although 6 of them had been saved. No video is lost, and a fetch returns them.
- **Cause:** A saved segment's file stays until it has five copies and shards. A full disk leaves that file empty, and records nothing of the save.
- **Not tried:** Deleting an incomplete file at the save, which needs a new disk request, or asking the homes at the restart, whose
  listings are unsigned. Ignoring empty files would hide [real losses](bug-damaged-spool-exits-zero.md).
- **Test:** `known_issue_restart_reports_a_saved_segment_with_an_empty_file_as_unsaved`.
- **Later attempt:** [draft 1dd85ac](unmerged-drafts.md) deletes the incomplete files at the save, and is not merged.
