# A change of audio corrupted the lower qualities

- **Found by:** A model tester (publisher).
- **Symptom:** With audio that started between two keyframes, 155 of 180 frames of 240p decoded.
- **Cause:** The new manifest listed only the tracks with a keyframe there, so readers fell back to the main track in the middle
  of a group of pictures.
- **Fix:** A manifest that changes without a sync picture keeps its renditions. A reader whose video configuration changes also
  waits for a sync picture. A transcode that is no smaller than the source leaves the manifest.
- **Cost:** A viewer that switches quality exactly there has no picture until the next keyframe.
- **Test:** `audio_that_starts_between_keyframes_leaves_every_rendition_whole`.
