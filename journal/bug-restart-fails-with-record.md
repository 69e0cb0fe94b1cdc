# The same command failed after a crash if it had `--record`

- **Found by:** A model that followed the documentation as a streamer would.
- **Symptom:** "cannot create the recording: File exists", so a supervisor could not recover. The failed run emptied the `--events` file.
- **Cause:** Any existing file was refused, and the events file was truncated first.
- **Fix:** Beside an empty or unfinished recording that no process has locked, the run records to `FILE.restart-N`. A finished recording is
  still refused, since a script would take it for the new show. `gust publish` appends to its events file.
- **Tests:** `only_a_recording_that_a_crash_has_left_gets_a_successor` and `append_keeps_the_events_of_an_earlier_run`.
