# A file that was far behind exited 0 at a signal

- **Found by:** a model tester, in a recorded history on real processes.
- **Symptom:** with a slow reader, or while catching up, SIGTERM gave exit 0 with up to 29 s of saved video missing.
- **Cause:** the lag was measured from the last part that entered the event queue, and the queue was then dropped.
- **Fix:** it is measured from the first unread part.
- **Test:** `stopped_file_is_unconfirmed_if_its_application_has_not_read_three_seconds_of_parts`.
