# A failed write to standard error panicked the publisher

- **Found by** a model tester (publisher).
- **Symptom.** Exit 101 in mid-broadcast, with no end marker, when the log's disk filled or its reader exited.
- **Cause.** `eprintln!` panics on a write error.
- **Fix.** The queue of [bug-log-write-failure-stops-relay.md](bug-log-write-failure-stops-relay.md). `println!` had the
  same fault in `gust status`, `gust key generate` and `gust completions`, which now exit 1 with the error.
- **Cost.** None beyond the queue's.
- **Test.** `full_standard_error_stops_no_command` and `full_standard_output_is_an_error`.
