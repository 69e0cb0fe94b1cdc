# A damaged segment file was repaired one record at a time

- **Found by:** a model tester of packaging.
- **Symptom:** With half of the records of one relay zeroed, two crashes 45 s later lost saved segments. Damaged shards were
  never found.
- **Cause:** The index still listed them, and only an audit or a reader removed the one record that it had read.
- **Fix:** A relay samples every 60th segment and shard each 10 s, at most about 128 of each. After a failure it reads the rest
  of that file, and then the whole disk. Failed records are read again until they are replaced, since that pass would otherwise
  turn a transient I/O error into the loss of the whole index. Reading one shard for each audit was tried first, and finds damage
  too slowly.
- **Cost:** Up to 6 MB/s of reads, and 32 MB/s each for segments and shards after damage. One bad record among many can still go
  unnoticed.
- **Test:** `damaged_minute_is_repaired_within_30_seconds_without_a_reader`,
  `only_copy_is_served_again_after_a_transient_read_error`, `one_corrupt_shard_makes_its_holder_verify_the_others`.
