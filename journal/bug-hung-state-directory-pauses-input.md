# A hung state directory took the stream off the air

- **Found by:** A model tester (publisher), by reading.
- **Symptom:** Input was paused once 4,096 disk requests waited: after about 8 minutes with default parts.
- **Cause:** Only a write that returned an error moved the spool to memory. An earlier change added just a warning.
- **Fix:** If no request completes while 30 segments begin, further segments stay in memory until one does. Segments are
  counted instead of seconds, so that a pause of the process is no hang. A disk that is merely slow still holds input back.
- **Cost:** As with a failing disk, up to `--spool-mib` of memory, and a kill loses those segments unless they are saved.
- **Not changed:** An unsaved segment from before that point is uploaded only once the disk answers, and the exit waits for
  the disk too. Journal entries still queue, and pause input at 200,000.
- **Test:** `segments_stay_in_memory_only_while_the_disk_hangs`.
