# A transcoder that died just after a keyframe left no gap

- **Found by:** A model tester (viewer fixes).
- **Symptom:** A viewer of that rendition got 362 of 600 frames, in state `live` and without a gap.
- **Cause:** A keyframe ends an omission. It did so also in the cut that timed out, where it precedes the missing pictures.
- **Fix:** Only a keyframe in a later cut ends it.
- **Cost:** The pictures of that cut are omitted too.
- **Since replaced** by [deferred fragments](bug-late-rendition-is-omitted.md), which also mark a second stop.
- **Test:** `a_track_that_stops_just_after_a_keyframe_is_marked_as_omitted`.
