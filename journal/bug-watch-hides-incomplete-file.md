# `gust watch` exited 0 with an unreadable file

- **Found by:** a model tester (clients), as a lead.
- **Symptom:** A file that mixed video and a byte stream, or lost a track to a change of codec, ended with exit 0.
- **Cause:** The command never called `finish_output`.
- **Fix:** It does for a regular file. Cost: such a recording now exits 1.
- **Test:** `file_that_mixes_bytes_and_video_is_an_error`.
