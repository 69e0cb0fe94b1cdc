# The player dropped its read-ahead and skipped silently

- **Found by:** a model tester (browser).
- **Symptom:** A replay skipped 12 s or more at a revocation, or at a change between "audio" and video. The notice was
  absent, or said "under 1 s while the encoder was disconnected".
- **Cause:** A flush, a change of tracks and a decode error each emptied the buffer, while the verifier continued
  after it. The gap was measured from the last fragment pushed, not the last one shown.
- **Fix:** After a flush or a choice of quality, a replay restarts its session at the fragment on display. Fragments
  with other tracks wait until the buffer has played. Every other discard records the displayed capture time, and the
  next frame reports the difference with the true reason. Cost: up to 12 s are downloaded again, and the picture
  blanks meanwhile.
- **Attempts:** The first version still moved 1.4 s. A session with renditions starts at the next keyframe, so every
  seek in such a stream landed late. The seek now steps back until it has a keyframe before its target.
- **Test:** "plays on 8 s behind a revocation", "plays all of its buffer before a change of tracks" and "changes the
  quality of a replay at its position".
