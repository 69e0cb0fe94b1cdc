# Renditions followed the first pictures of a connection

- **Found by** a model tester. After 2 s at 2 pictures a second, 360p had 4.19 Mbit/s in place of 0.7. A browser's camera, which starts at 180p, got no rendition.
- **Cause:** the frame rate and the heights were chosen once. With `-tune zerolatency`, x264 gives each picture the bits of one frame rate.
- **Fix:** each keyframe adds the heights that it exceeds, and replaces the processes if the rate of the last 32 pictures has changed by 15%. The rate counts as at least 24, so a slow
  source that speeds up cannot multiply the bitrate before that keyframe. The tester's case has 0.70 Mbit/s (real processes).
- **Not chosen:** x264's `force-cfr=0` needs no measurement, but holds each picture until the next, also through a still (read, not measured).
- **Tests:** `a_transcode_joins_the_manifest_when_the_source_becomes_higher` and `a_transcode_keeps_its_bit_rate_when_the_frame_rate_changes`.
- **A still with B-frames** dropped a transcode with its sound (272 of 658 audio frames). The keyframe that ends a still is decoded at its start, and its offset was
  taken for the reordering delay. Cuts also waited for pictures that the decoder holds until the still ends. Test: `a_transcode_of_b_frames_survives_a_still`.
- **Cost:** below 24 pictures a second, a rendition has fewer bits and fewer keyframes in a second than before.
