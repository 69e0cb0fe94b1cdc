# Ctrl-S froze a broadcast

- **Found by** a model tester (publisher).
- **Symptom.** Nothing was signed for as long as the publisher's terminal was stopped.
- **Cause.** The status line was drawn with blocking writes on the only runtime thread.
- **Fix.** The queue of [bug-log-write-failure-stops-relay.md](bug-log-write-failure-stops-relay.md). Every progress bar
  draws through it.
- **Cost.** A resumed terminal replays the queued redraws.
- **Test.** `stopped_terminal_blocks_no_command`.
