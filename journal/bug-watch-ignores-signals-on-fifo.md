# `gust watch` ignores signals until its named pipe has a reader

A model tester found that only SIGKILL ended it. The command installed its signal handlers, and then blocked in `open` before anything polled them.
It now opens the output on a blocking thread, and waits for that or a signal. Test: `signal_ends_a_viewer_whose_named_pipe_has_no_reader`.
