# HLS served a channel's revoked video after its raid

- **Found by:** a model reviewer, by reading.
- **Symptom:** the segments stayed available after a revocation or a fork.
- **Cause:** the viewer left the channel, and with it its records.
- **Fix:** a paused second watcher takes the records until the last of those segments is gone. Dropping them at the raid
  was rejected, since players are 6 s behind.
- **Cost:** a second set of connections, for about 40 s.
- **Test:** `withdraws the segments of a channel that is revoked after its raid`, and the same for a compromise.
