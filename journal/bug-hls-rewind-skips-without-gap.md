# The player of an HLS rewind skipped video without a gap

- **Found by:** a model tester, with ffmpeg on real processes.
- **Symptom:** ffmpeg missed 420 of 720 frames if ffprobe had opened the playlist first, and 120 beside `--output`. No gap was reported.
- **Cause:** a jump counted only if the skipped segments had left the playlist, which a rewind's never do. Beside a file, nothing before the first request counted.
- **Fix:** every forward jump within a variant is a gap. With `--from`, so is the video before the first request.
- **Not chosen:** listing only three segments beyond the last request would spare a second player the jump, but limits every rewind to three segments for each reload of the playlist.
- **Test:** `a_jump_over_listed_segments_or_past_a_fixed_start_is_a_gap` in `gust-media`.
