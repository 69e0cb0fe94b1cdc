# Video captured after Ctrl-C was broadcast

- **Found by:** A model tester (publisher-fixes).
- **Symptom:** On an uplink below the bitrate, 66 s of RTMP video from after the signal were signed.
- **Cause:** The fixes for [unread input](bug-rtmp-unread-input-dropped.md) read on until the source is idle, which under
  back-pressure it never is.
- **Fix:** The signal lifts the back-pressure, so what has been delivered is read into memory at once and the source is closed.
- **Cost:** Up to 64 MiB of memory after a signal.
- **Test:** `a_stopped_source_ends_although_none_of_its_chunks_is_taken`.
