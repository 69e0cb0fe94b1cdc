# `gust verify X --output X` destroyed the recording

- **Found by:** a model tester (clients), on real processes.
- **Symptom:** the signed recording was replaced by its unsigned payload, with exit 0. `--output /dev/stdout >> FILE` replaced `FILE`.
- **Cause:** outputs were checked only for private keys, and a link to the standard output was resolved and renamed over.
- **Fix:** the one check that every output passes now looks at the existing content, so it also covers links, `gust export`, `gust watch`,
  `--events` and `--proof-output`. A path that is the standard output is written as such.
- **Cost:** None.
- **Test:** `payload_replaces_neither_a_recording_nor_a_network_file` and `output_to_dev_stdout_appends_to_the_redirected_file`.
