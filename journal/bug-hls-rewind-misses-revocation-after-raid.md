# After a raid, an HLS rewind served the first channel's revoked video

- **Found by:** a model tester (fixes of trust), on real processes.
- **Symptom:** Over 300 revoked frames were served 12 s after the revocation.
- **Cause:** The gateway followed the raid while it still held its read-ahead, and so received no more of that channel's records.
- **Fix:** It stays on the channel until a player has requested every segment, and then starts the target at that time.
- **Cost:** A revocation of the video meanwhile cancels the raid. Segments that a player has already requested, and those of a
  gateway that does not rewind, stay available after a raid until the target's segments replace them.
- **Test:** `web/test/hls.test.ts`.
