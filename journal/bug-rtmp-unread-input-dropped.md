# The end of an RTMP stream was discarded with exit 0

- **Found by:** A model tester (publisher).
- **Symptom:** Under back-pressure, the next connection or SIGINT removed up to 6 s that the encoder had delivered.
- **Cause:** A stopped connection was no longer read.
- **Fix:** It is read to its end, or until it has been empty for 300 ms in total. Beyond 64 MiB the rest is discarded with a
  warning.
- **Cost:** A takeover from a half-open connection takes 0.4 s longer.
- **Test:** `a_replaced_connection_is_read_to_its_end`.
