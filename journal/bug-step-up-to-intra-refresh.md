# A step up to an intra-refresh source loses a second of pictures (no fix)

- **Found by:** A model tester (clients).
- **Symptom:** With `intra-refresh=1` and `--renditions`, ffmpeg decoded 37 of 480 frames too few from a pipe that stepped
  up. Every part was delivered, so there was no `gap`.
- **Cause:** After its first picture, such a stream has no picture that decodes alone. A decoder that enters it shows
  nothing for one refresh period.
- **Why no fix:** No entry point is better than another. One track cannot hold both qualities during the refresh, and a
  viewer cannot re-encode signed video. Refusing the step would keep every automatic viewer at the lowest quality. The
  warning about intra refresh now names this effect.
