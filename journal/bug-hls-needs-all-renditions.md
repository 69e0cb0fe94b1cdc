# `--hls` played almost nothing unless the link carried every rendition

- **Found by:** a model tester, on real processes behind a shaped link.
- **Symptom:** On 3 Mbit/s, the gateway of a 6 Mbit/s stream stalled although a rendition needed 0.31 Mbit/s.
- **Cause:** `auto` meant all renditions, and left the choice to a player that is on the near side of the link.
- **Fix:** `RenditionChoice::AutoWithLower` adapts the highest rendition that is downloaded. The variants above it carry
  that one after a discontinuity, since players read a master playlist once. The same case was then live for 40 s of 40.
  Downloading only what players request was rejected: on loopback they always choose the highest.
- **Cost:** A gateway that steps down before its first keyframe offers one variant for the whole run. A stream with two
  video codecs still needs all renditions, since a variant cannot change its codec.
- **Test:** `auto_with_lower_starts_with_every_rendition_and_keeps_video` and
  `higher_variants_carry_the_played_rendition_after_a_step_down`.
