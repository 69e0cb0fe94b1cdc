# A file viewer that started after a revocation omitted the vouched rest of that show

- **Found by:** a model tester (record), on real processes. 0.5.0 has it too.
- **Symptom:** the file had only the next show, without a gap.
- **Cause:** relays announce no revoked header, and the viewer searched the archive of an offline channel only after 60 s.
- **Fix:** it searches as soon as its stall reason is `revoked`, as it does for a revocation that arrives later.
- **Test:** `recording_that_starts_after_a_revocation_gets_the_vouched_rest_of_that_show`.
