# A relay aborted or hung when it could not write its log

- **Found by** a model tester (robustness).
- **Symptom.** With its log on a full disk a relay aborted within 10 s. If the log's reader exited it panicked, and if
  the reader stalled it stopped relaying.
- **Cause.** The subscriber wrote standard error on the thread that logged, and reported a failed write with
  `eprintln!`, which panics.
- **Fix.** All of standard error goes through one queue of 4 MiB, which a thread writes while ignoring errors. The
  crate's own `eprintln!` shadows the standard one, so a new call cannot bring the fault back. `tracing-appender` was
  not used, because notes and progress bars need the same queue to stay in order.
- **Cost.** One thread. Messages beyond 4 MiB of unread ones are dropped and counted, and an exit waits 2 s for a reader
  that has stopped. A killed process can lose its last line.
- **Test.** `full_standard_error_stops_no_command` and `unread_standard_error_blocks_no_command` in
  `crates/gust/tests/cli/diagnostics.rs`.
