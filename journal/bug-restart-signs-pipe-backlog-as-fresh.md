# A restart dated waiting input from its own start

- **Found by:** A model tester (publisher).
- **Symptom:** A supervisor kept the pipe open for 10 s after a kill, and viewers played input 9.8 s old as `live`.
- **Cause:** The clock assumed that the reader had kept up until the open.
- **Fix:** If the pipe holds bytes at the open, the reader counts as blocked since the pipe's access time, which is its last read
  or its creation.
- **Also considered:** The end of the previous run. It would make every new pipeline's first bytes look a day old.
- **Cost:** The age can be overstated. Without MPEG-TS timestamps the channel is stalled for 10 s, since no rate is known yet.
- **Test:** `input_that_waited_before_the_start_is_stale_for_a_bounded_time`,
  `bytes_that_are_in_a_pipe_when_it_is_opened_date_from_before`.
