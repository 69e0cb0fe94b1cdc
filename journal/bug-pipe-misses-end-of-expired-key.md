# A pipe or HLS viewer never exited at the end marker of an expired key

- **Found by:** a model tester (fixes to the relay), on real processes.
- **Symptom:** a publisher was paused until over 60 s after its exported key had expired, and then signed the end. The viewer stayed `stalled`.
- **Cause:** the live window takes no header of an expired key, and only an end marker there made a pipe ask the archive.
- **Fix:** so does the stall reason `ended`, if the pipe has not reached that marker.
- **Test:** `pipe_gets_the_end_of_a_key_that_expired_while_its_publisher_was_paused`.
