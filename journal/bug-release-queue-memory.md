# Unsigned release messages exhausted the memory of a relay

- **Found by:** a model tester of robustness.
- **Symptom:** A client without a key made a relay abort with 70 MB of `Release` frames.
- **Cause:** They were queued for 10 s before any check, and each decoded to 15 times its length.
- **Fix:** Homes no longer release plain copies; see bug-shrinking-roster-loses-spread-segments.md. The message no longer exists,
  so its frames are skipped without being decoded.
- **Cost:** Storage takes 8 times the stream instead of 4.2.
- **Test:** The wire vectors, which list every decoded message, and the script of the report.
