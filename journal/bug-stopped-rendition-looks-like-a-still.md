# A rendition whose transcoder stopped looked like a still picture

- **Found by:** a model tester (connectors), on real processes.
- **Symptom:** a file had 369 of 600 frames with no gap, and the browser called a frame of 7 s live.
- **Cause:** the manifest changes only at a keyframe. Until then the publisher signed the audio alone for that
  rendition.
- **Fix:** from the timeout of a track until its next timely keyframe, its slices are empty and have the keyframe flag.
  Viewers declare a gap, and `gust verify` prints a note. Changing the manifest at once was rejected: viewers of every
  rendition would wait for a keyframe.
- **Cost:** those viewers lose the sound too, and a track that is late only briefly is out until its next keyframe. A
  0.5.0 viewer stalls, but declares no gap.
- **Test:** `a_stopped_track_is_marked_as_omitted_until_the_manifest_changes`,
  `rendition_that_the_publisher_omits_is_a_gap`.
- **Regression:** [a briefly late rendition lost seconds](bug-late-rendition-is-omitted.md).
