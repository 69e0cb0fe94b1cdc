# `gust network status --probe` failed an honest relay with a list of channels

- **Found by:** a model tester of the operator's tools, on real processes.
- **Symptom:** a relay with `channels.allow` got `no_live_video` and `no_saved_video`, for which the manual says to deny it.
- **Cause:** a trial took only "busy" for a refusal.
- **Fix:** a trial in which the relay says that it excludes the channel confirms no finding, so the result is `inconclusive`. A liar could already reach that by reporting a problem.
- **Test:** `probe_accuses_no_relay_that_openly_excludes_its_channel`.
