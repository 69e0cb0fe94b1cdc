# `--hls --lossless` removed an outage's video before a player could request it

- **Found by:** a model tester (connectors), on real processes.
- **Symptom:** the player lost 15 to 22 s, with no gap.
- **Cause:** only `--from` made the gateway wait for its players.
- **Fix:** so does `--lossless`. Beside `--output`, HLS stays live, so that a player cannot hold up the file.
- **Cost:** without a player, the command waits.
- **Test:** `holds the first segment of a lossless viewer until a player requests it`.
