# A vouch made a valid recording invalid

- **Found by:** A model tester (trust).
- **Symptom:** After a vouch by a session key that had just expired, no command accepted the file.
- **Cause:** The vouch named sequences after the key's range, and was written unverified.
- **Fix:** Only sequences in that range are selected, and each statement is verified before the file is replaced.
- **Cost:** None.
- **Test:** `a_vouch_by_a_key_that_expired_during_the_recording_leaves_it_valid`.
