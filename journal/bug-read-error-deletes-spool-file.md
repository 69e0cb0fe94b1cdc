# One failed read deleted an intact spool file

- **Found by:** A model tester (publisher).
- **Symptom:** After one EIO the segment was abandoned and its only copy deleted. An unreadable file also prevented a start, and a
  truncated one ended in exit 0.
- **Cause:** A read error became an empty segment, which looks like damage. Truncated files were not counted as lost.
- **Fix:** A failed read is logged and repeated each second, and the file stays. A start skips an unreadable spool file or journal
  with a warning. Every abandoned segment makes the exit code 1.
- **Cost:** An ending publisher tries for 10 s. After a power loss the exit code can be 1 for a truncated segment that had been
  saved.
- **Test:** `a_failed_read_is_repeated_and_never_removes_the_file`, `an_unsaved_segment_whose_file_is_truncated_fails_the_run`.
