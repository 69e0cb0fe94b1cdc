# A relay confirmed revocations into a deleted file

- **Found by:** A model tester, part `operator`.
- **Symptom:** With `control.redb` deleted on every running relay, a confirmed revocation was gone after their restart.
- **Cause:** The store kept writing to the unlinked file.
- **Fix:** Each write checks that the file exists, and otherwise copies all records to a new one. An idle store is
  checked every second.
- **Cost:** One `stat` for each write and each second.
- **Test:** `write_after_a_deletion_restores_the_file_with_every_record`.
