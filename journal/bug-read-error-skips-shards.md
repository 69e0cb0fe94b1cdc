# One failed read deleted a segment without shards

- **Found by:** A model that reviewed the code, and a model tester on real processes.
- **Symptom:** After one `EIO`, a saved segment got no shards, and the exit code was 0.
- **Cause:** The encoder of blocks took a failed or short read for a missing file, and released it.
- **Fix:** It compares the last link, and queues the segment again. It no longer decides when a file goes.
- **Tests:** `a_failed_read_for_a_block_is_repeated`.
