# The picture froze for 2 s after an encoder's reconnection

- **Found by:** a model tester (browser).
- **Symptom:** The keyframe after the reconnection was shown, and the next 59 frames never were. It happened at 4 of 6
  reconnections with B-frames.
- **Cause:** The splice left a hole of under 100 ms in the audio, which was not filled. Media Source Extensions treat
  a hole of over one frame as a discontinuity, and then drop the frames of every track until its next keyframe.
- **Fix:** For browsers, `PlayerAdapter` fills every hole of a frame or more with silence. The same experiment then
  lost frames at 0 of 12 reconnections. Cost: up to four silent frames for each hole.
- **Test:** "buffers every frame across the reconnections of an encoder". Without the fix it finds the holes in the
  buffer.
