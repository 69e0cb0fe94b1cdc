# A minute of read errors filled a relay's quota for two hours

- **Found by:** a model tester (record).
- **Symptom:** While `pread` failed with EIO, 7 MB of video grew to 40 of 40 MB, and the next show was not saved.
- **Cause:** Repair replaced each unreadable record with a new one, which was unreadable too.
- **Fix:** Before a write, the store reads the first byte of its file. If a new file fails too, so does the write: the relay signs no
  receipt, refuses repair and reports `storage_failed`. Limiting the repairs of one segment was rejected, since deleted files need any number.
- **Cost:** One open and one cached read for each write.
- **Test:** `disk_that_fails_every_read_takes_no_record_until_it_recovers`.
