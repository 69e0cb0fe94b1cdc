# The manual's ffmpeg command for RTMP sent no picture

- **Found by:** a model tester, with ffmpeg 5.1 and 8.
- **Showed as:** ffmpeg exited after 2 s with "Packets are not in the proper order with respect to DTS".
- **Cause:** libx264's lookahead delays the first picture beyond `-max_interleave_delta`, so audio goes first, and the FLV muxer refuses the picture's lower decode time.
- **Fix:** the command, and the warning that advises the option, add `-tune zerolatency`.
- **Test:** none in the repository yet. The tester's script, which reads the command from the manual, passes.
