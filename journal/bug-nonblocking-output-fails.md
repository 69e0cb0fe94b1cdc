# A full non-blocking pipe ended `gust watch`

- **Found by:** a model tester (clients), as a lead.
- **Symptom:** It exited 1 with "Resource temporarily unavailable".
- **Cause:** The write took `WouldBlock` for a failure.
- **Fix:** It tries again after 2 ms. Clearing the flag would change the pipe for the parent process too.
- **Test:** `full_nonblocking_output_is_waited_for`.
