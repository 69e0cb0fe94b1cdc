# An encoder's further video tracks lost pictures or their sync, with no gap

- **Found by:** a model tester, on real processes.
- **Showed as:** while the first track paused for 17 s, the second lost 170 of 900 pictures. After a backward clock step of 5 s, a track that lagged by 100 ms was 4.7 s out of sync.
- **Cause:** a further track had no state. Its time had to lie within 10 s of the main track's last picture, and took the main track's newest offset first.
- **Fix:** the range extends to the progress of the audio. A track keeps its offset until its own timestamps jump.
- **Options:** the offset that lands nearest to the main track needs no state, but picks the wrong one for good if the track lags by over half of the step.
- **Tests:** `a_further_track_keeps_its_time_across_a_clock_reset_that_it_reaches_early_or_late`, `a_further_track_follows_the_audio_while_the_main_track_pauses`.
- **Left:** a track that reaches a reset before the main one has the old offset until then.
