# An output that lacks saved video exits 0

A model tester cut off the holders of a show's start. `gust watch --from --output FILE` named an `unavailable` gap and exited 0, where `gust fetch` exited 1.
An undecided fork did the same. A signal discarded every doubt, since only a signed end reported one.

The cursor asked only whether a hole was uncertain, and saved or forked video is not. It now asks `MissingReason::is_failure`, which reads the fetch's column of the one table.
At a signal, `Viewer::stop_output` reports the same state, and first checks the pauses for at most 5 s. A file that is stopped behind published video, or by a fork, is incomplete too.

The exit code is 4, and not the fetch's 1 or 3. Those say that nothing was written, whereas this output is valid.

Tests: `rewind_that_gives_up_saved_video_exits_4`, `rewind_that_is_stopped_while_it_waits_for_saved_video_is_unconfirmed`,
`stopped_output_is_confirmed_after_a_wait_and_a_restart_but_not_after_a_takeover`, `rewinds_play_only_the_branch_that_a_vouch_decides_for`.
