# An empty input published an empty show

- **Found by:** a model tester, on real processes.
- **Symptom:** `gust publish --input /dev/null`, run to finish an earlier run's work, added a show without media to the channel's list.
- **Cause:** every run started a broadcast, if only for its end marker.
- **Fix:** if the input has ended without a chunk when the start is due, the run warns, finishes the earlier work, and signs no part. An input that ends later has already begun a show.
- **Not after a kill:** a model tester showed that viewers then waited for an end marker. Such a run still signs one, in a show without media that a default fetch skips. `the_next_session_key_saves_what_a_revoked_one_left_in_the_spool` requires it.
- **Nor in a new state directory:** `input_written_at_once_reaches_a_viewer_started_with_the_publisher` failed, since its viewer waits for the end of an empty input.
- **Test:** `video_that_only_colluders_have_acknowledged_is_uploaded_by_a_run_that_finds_the_network`.
