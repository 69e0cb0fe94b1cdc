# A slow uplink made a full spool abandon segments

- **Found by:** A model tester, on real processes.
- **Symptom:** On an uplink below 2.4 Mbit/s, segments with one or two receipts were abandoned.
- **Cause:** An upload that timed out marked its relay as not storing.
- **Fix:** Only a refusal or 5 s of silence does so for a full spool.
- **Tests:** `uploads_that_time_out_on_a_slow_uplink_do_not_make_a_full_spool_drop_a_segment`.
