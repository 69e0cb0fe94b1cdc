# A relay confirmed revocations into a deleted file

- **Found by:** A model tester, part `operator`.
- **Symptom:** With `control.redb` deleted on every running relay, a confirmed revocation was gone after their restart.
- **Cause:** The store kept writing to the unlinked file.
- **Fix:** Each write checks that the file exists, and otherwise copies all records to a new one. An idle store is
  checked every second.
- **Failed attempt:** The path's existence was not enough. A model tester, part `viewer-fixes`, replaced the file by a copy, so
  the store compares the inode (`write_after_a_replacement_by_an_older_copy_keeps_every_record`).
- **Cost:** One `stat` for each write and each second.
- **Test:** `write_after_a_deletion_restores_the_file_with_every_record`.
