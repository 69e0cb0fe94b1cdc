# A failed write to `--events` ended the broadcast

- **Found by** a model tester (publisher).
- **Symptom.** When the disk of the events file filled, the publisher exited 1 and discarded its unsaved segments.
- **Cause.** `EventWriter::write_event` returned the writer thread's error to the main loop.
- **Fix.** Writing an event cannot fail. The thread warns once, and `EventWriter::close` returns the error after the
  work is done. `gust watch` behaves the same way.
- **Cost.** `gust watch` no longer exits when only the reader of its events does.
- **Test.** `failed_events_file_fails_the_command_after_the_broadcast`.
