# The last frames of a further video track were never signed

- **Found by** a model tester of clients and connectors.
- **Symptom.** 179 of 180 frames were saved if only the further track had B-frames, and 149 if the first ended 3 s early, with exit 0.
- **Cause.** Further tracks were emitted only with a cut of the main track. Nothing took what followed the last cut.
- **Fix.** At the end of a connection they are drained as chunks of at most 1 s, by the code that already emits the pictures before a shared keyframe.
- **Cost.** None.
- **Test.** `a_track_keeps_the_frames_after_the_end_of_the_main_track`.
- **Related:** With a variable frame rate, a transcoded rendition of 0.5.0 lost 1 and 4 of 128 frames in two of four patterns.
  It now keeps all of them (real processes, one run each). Which fix removed that loss was not traced.
