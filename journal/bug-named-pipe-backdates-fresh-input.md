# Fresh input was dated from a named pipe's creation

- **Found by:** A model tester (publisher-fixes).
- **Symptom:** With a pipe that was 30 s old, viewers were not live for the first 9 s.
- **Cause:** The fix for [a restart's backlog](bug-restart-signs-pipe-backlog-as-fresh.md) took the pipe's access time for the
  age, although it is only a bound.
- **Fix:** The pipe is watched for 0.5 s first. If it grows, its rate dates the waiting bytes. If it was written in the last
  second, they date from then.
- **Cost:** Such a start reads 0.5 s later. A source that writes less often than that can have its waiting bytes dated too late.
- **Test:** `new_bytes_in_an_old_named_pipe_are_not_dated_from_its_creation`.
