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
- **Open regression:** a model tester (fixes) paused the transcoder for 2.5 s, which used to lose nothing. It now removes up to
  9.8 s, silently in a lower HLS variant and for 0.5.0 viewers. Not tried: substituting the main track in HLS, leaving an
  omitted rendition with `auto`, and marking a track only once its pictures are certain to be lost.
  Its expected failure is `known_issue_track_that_is_briefly_late_loses_pictures_and_sound`.
- **Why the fix stays:** the old bug gave every viewer of the rendition a silent gap, and the browser stale video as live. With the
  regression, the player, pipes and files declare their gap.
