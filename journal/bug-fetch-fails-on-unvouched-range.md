# Unvouched segments inside a broadcast failed the whole fetch

- **Found by:** a model tester (trust), on real processes.
- **Symptom:** exit 1 and no file.
- **Cause:** a recording could declare an omission only between broadcasts.
- **Fix:** it may also do so after a revoked key's part. Allowing it everywhere was rejected, since anyone could then cut any recording. After
  an expired range inside a broadcast, the recording starts behind that range instead.
- **Cost:** 0.5.0 rejects such a recording.
- **Test:** `unvouched_segments_inside_a_broadcast_are_omitted_and_named`.
