# A relay could not start on a full disk

- **Found by:** a model tester of storage.
- **Symptom:** Once segments had filled the file system, every start exited 1, and only a running relay expires segments.
- **Cause:** redb writes when it opens, its error was fatal, and nothing reserved space for it. One unreadable segment file was
  fatal too.
- **Fix:** Segments leave 64 MiB of the file system, or an eighth of a small one. A control store that cannot be opened is read
  from a copy in memory, and opened again by each write. An unreadable segment file is skipped, and expires with the next one.
- **Cost:** The reserve, and one `statvfs` for each write.
- **Test:** `segments_leave_the_reserve_of_the_file_system`,
  `inaccessible_database_prevents_no_start_and_is_opened_by_a_later_write`,
  `unreadable_file_neither_prevents_a_start_nor_expires_early`.
