# A restart reports saved segments as unsaved after a full state directory (partly fixed)

- **Found by:** A model tester (operator).
- **Symptom:** The state directory was full and the publisher was killed. Its next run emitted `abandoned` for 11 segments and exited 1,
  although 6 of them had been saved. No video is lost, and a fetch returns them.
- **Cause:** A saved segment's file stays until it has five copies and shards. A full disk leaves that file empty, and records nothing of the save.
- **Fix:** Each save sends `DiskRequest::MarkSavedThrough`. The state directory moves the incomplete files up to that sequence into
  memory and deletes them, which needs no space. Whole files and those of unsaved segments are untouched.
- **Rejected:** Ignoring empty files would hide [real losses](bug-damaged-spool-exits-zero.md). The homes' listings are unsigned.
- **Still open:** A segment that is saved before an earlier one keeps its file until that one is saved. On a full disk that file can be
  the only evidence that its predecessor is torn, so deleting it could hide a loss. The exit code is then right, but the list is too long.
  A kill between the save and the deletion, which follows any pending fsync, also leaves the file.
- **Real processes:** With files limited to 150 kB and a kill, the restart reported a saved segment and exited 1 before the fix, and
  exited 0 after it (one run each).
- **Tests:** `a_restart_after_a_full_disk_reports_only_the_unsaved_segments`,
  `only_an_incomplete_file_that_is_marked_as_saved_is_removed_and_it_stays_readable` and
  `known_issue_restart_after_a_full_disk_reports_saved_segments_that_follow_a_lost_one`.
