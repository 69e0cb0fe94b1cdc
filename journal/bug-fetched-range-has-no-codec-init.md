# A fetched range of a stream with renditions was called malformed

- **Found by:** a model tester (connectors), on real processes.
- **Symptom:** `gust verify --output` and `gust export` exited 1 with "no codec init" for 4 of 9 start sequences.
- **Cause:** a keyframe of only some renditions carries no init, and the assembler had discarded that of the segment's first part.
- **Fix:** the assembler, which every output shares, keeps the latest init for the next keyframe.
- **Cost:** None.
- **Test:** `keyframe_without_an_init_uses_that_of_an_earlier_part`.
