# Input that was never confirmed can be lost (no fix)

- **Found by:** A model that read the documented limits.
- **A kill:** Input is in memory between its read and its write, however soon that follows, and a pipe cannot be read again.
  The last partial segment needs a seal, which only a key of the channel can sign: otherwise any relay could cut a segment
  short.
- **A power loss:** It takes what no fsync and no relay has covered. Segments that lack receipts are synced after 2 s. An
  fsync for each part would shorten that time but not remove it, and would slow a disk that also holds the recording.
- **A full spool:** If no relay stores and the disk is full, either old segments or the live stream must go. Each dropped
  segment has an `abandoned` event, and the exit code is 1. None of these segments was reported as `saved`.
