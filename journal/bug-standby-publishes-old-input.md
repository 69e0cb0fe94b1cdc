# A standby first published all that it had queued, and dropped its newest encoder

- **Found by:** model testers, on real processes.
- **Showed as:** 22 s without live video after a takeover at 6 Mbit/s, and a recording that repeated the opening. After six reconnects the standby shut the live connection down.
- **Cause:** a waiting publisher kept all input, and held the source back once its queue was full. The ingest server waited for the blocked connection, and its queue refused the newest.
- **Fix:** input that is older than the other encoder's newest part is discarded, back to the keyframe that decodes the rest. The server always admits, and closes the oldest of over four waiting connections with a warning.
- **Options:** discarding all input would consume a piped file in an instant and lose it. So only a source that has kept within 7% of real time for 1.5 s, and is under 12 s ahead, is live. The first rule, 25% for one second, let a model tester lose 840 of 900 pictures of a piped file that stalled once. The second lost 420 of 900 if the file started in real time, so a pipe is never live. A live pipe therefore keeps this bug. Pipes, files and unchanged bytes, which may have a header and no keyframes, are still published whole. Starting at the next keyframe would lose video that nobody has published.
- **Tests:** `standby_input::*`, `a_pipe_in_real_time_is_not_discardable_live_input`, `only_a_source_that_keeps_to_real_time_by_itself_is_live`, `a_blocked_server_keeps_the_newest_encoders_and_dates_their_frames_by_arrival`.
- **Cost:** up to one keyframe interval repeats. A keyframe interval of over 8 MiB is dropped instead. What a live source sends while another encoder has the channel is no longer published afterwards.
