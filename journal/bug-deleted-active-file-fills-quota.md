# Repair filled the quota with a deleted file

- **Found by:** a model tester of the relay fixes.
- **Symptom:** After its segment files were deleted, a running relay used its whole quota within 10 s and held nothing.
- **Cause:** The writer kept appending to the unlinked file, whose records then failed their reads and were repaired again.
  Deleted files also counted against the quota.
- **Fix:** The writer starts a new file if the active one is gone, and discounts deleted files before it refuses a write.
- **Cost:** Up to three `stat` calls for each write.
- **Test:** `deleted_files_take_no_records_and_no_quota`, and the script of the report.
