# An output replaced an edited network file, a configuration or a ledger

- **Found by:** a model tester (operator), on real processes.
- **Symptom:** `gust fetch --output network.toml` exited 0 if that file began with a comment.
- **Cause:** the guard compared the file's first bytes, and knew no ledger.
- **Fix:** it parses each line for the `format` key, and the first as a ledger entry.
- **Cost:** None.
- **Test:** `output_files`, with an edited configuration and a ledger.
