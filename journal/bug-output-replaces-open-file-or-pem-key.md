# An output replaced a recording in progress, or a PEM key

- **Found by:** a model tester, on real processes.
- **Symptoms:** a fetch onto the file of a running `gust publish --record` detached the rest of the recording. `--output` and `--events` replaced the RTMPS key and certificate. All exited 0.
- **Cause:** the check of an output's path knew neither the publisher's lock nor PEM, and ran only at the start.
- **Fix:** it refuses both, and runs again before the rename. Event logs and a viewer's file are locked too.
- **Tests:** those of `gust/src/output_file.rs`.
