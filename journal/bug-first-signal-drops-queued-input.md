# One Ctrl-C in an outage discarded queued input

- **Found by:** A model tester (publisher).
- **Symptom:** The command exited after 3 s with "interrupted before the broadcast started", and up to 8 MiB were never signed.
- **Cause:** The timeout for a first start also applied between two broadcasts. A pipe was also closed at once, before its source
  had written its trailer.
- **Fix:** The timeout applies only while nothing is signed. A pipe is read until it ends, for at most 2 s. Any exit with unsigned
  input prints its size.
- **Cost:** A signal that the source does not get ends the broadcast 2 s later.
- **Test:** `a_first_signal_waits_for_input_that_is_queued_between_two_broadcasts`,
  `a_pipe_is_read_to_its_end_after_a_stop_request_even_if_it_is_non_blocking`.
