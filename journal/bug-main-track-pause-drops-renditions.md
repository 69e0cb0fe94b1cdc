# Further video tracks silently lost frames

- **Found by:** A model tester (record).
- **Symptom:** While track 0 paused, 150 of 350 frames of track 1 were discarded. A transcode of open groups of pictures lost 12
  of 120.
- **Cause:** A further track was published only beside pictures of the main one, and what was left before a shared keyframe was
  dropped.
- **Fix:** Fragments with only audio carry the further tracks, 1 s behind their newest picture. What is left before a shared
  keyframe becomes a chunk of its own.
- **Cost:** Those tracks lag by 1 s during such a pause.
- **Test:** `a_track_keeps_every_frame_while_the_main_track_pauses`,
  `a_transcoded_rendition_keeps_every_frame_of_open_groups_of_pictures`.
