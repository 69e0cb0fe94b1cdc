# A track that was sent seconds after the other did not play

- **Found by:** A model that wrote 71 encoder inputs ([encoder-inputs.md](encoder-inputs.md)).
- **Symptom:** With video 3 s behind its audio, Chromium decoded 82 frames and stalled. Audio that was as late was replaced
  by silence.
- **Cause:** A fragment held whatever had arrived, so its tracks were seconds apart, and the player took one for stopped.
- **Fix:** Once a track has lagged steadily by 1 to 10 s, the publisher delays the other to match, and warns. The few late
  pictures that an encoder sends after a still do not count.
- **Cost:** The stream is as late as its later track, and is signed with that age. From about 4.5 s on, viewers therefore
  report `stalled`.
- **Test:** `a_track_that_is_sent_3_s_late_plays_beside_the_other`.
- **In Chromium:** With video 3 s late, a viewer who was there from the start stalled for 0.3 s while the tracks were
  aligned, against 5.1 s before (real processes, one run each).
- **A bug of the fix:** A model tester saw a transcoder left out, losing 18 of 270 frames, while its input waited for late audio.
  That time no longer counts against it: `a_transcoder_is_not_late_while_its_input_waits_for_lagging_audio`.
