# `--hls` ignored a rewind

- **Found by:** a model tester (clients).
- **Symptom:** The playlist offered only the last 300 of 900 frames.
- **Cause:** The rewind ran through the sliding window at download speed.
- **Fix:** Without `--output`, the viewer pauses while eight listed segments are unrequested, and players start at
  the oldest. With `--output` the file sets the pace, so that it needs no player.
- **Test:** `a_rewind_waits_for_its_player`.
