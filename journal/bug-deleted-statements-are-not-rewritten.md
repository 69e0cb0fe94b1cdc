# Repair of deleted files restored the segments but not their vouches

- **Found by:** a model tester of the operator tools.
- **Symptom:** After deletions on two relays at a time, a rolling restart and a revocation, the fetch of a saved show exited 3.
- **Cause:** Statements are served from memory, so nothing noticed that their file was gone.
- **Fix:** The store checks the lengths of its statements files whenever it starts a file or expires, and 4 MiB of their content
  each minute. The archive writes the lost ones again from memory, as it does those that outlast their file.
- **Cost:** Those reads. A loss is mended within 75 s, and a flipped bit on a relay with 25 channels within about 15 minutes.
- **Test:** `deleted_or_damaged_statements_are_reported_once`, `vouch_of_a_lost_file_is_written_again_once_the_disk_has_room`.
- **Later:** A model tester read that a statement was acknowledged while it awaited that write. It no longer is; the second test checks it.
