# An HLS rewind exited before its player had the end

- **Found by:** a model tester (clients), on real processes.
- **Symptom:** A player at real speed got 720 of 900 frames and then a refused connection. The command exited 0.
- **Cause:** A rewind runs up to 20 s ahead of its player, and the command served for a fixed 10 s after the end.
- **Fix:** The 10 s start when the last segment is requested. Until then the viewer keeps running, so revocations still apply.
- **Cost:** Without a player, a rewind runs until it is interrupted.
- **Test:** `hls::a_rewind_finishes_only_when_its_last_segment_is_requested`. It uses a new method, so the failure without the
  fix was seen only with the tester's script.
