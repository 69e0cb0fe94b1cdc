# A pipe that joined full relays never showed a picture

- **Found by:** a model tester (clients), on real processes. 0.5.0 has it too.
- **Cause:** one refusal moved a session that had played nothing to the audio rendition. The pipe's only header then declared no video track.
- **Fix:** until its first part, a pipe follows no advice below the lowest video.
- **Rejected:** declaring the video track without a picture, which ffmpeg cannot read.
- **Cost:** such a pipe has no sound either until a relay has room for that video.
- **Test:** `pipe_that_joins_full_relays_waits_for_video`.
