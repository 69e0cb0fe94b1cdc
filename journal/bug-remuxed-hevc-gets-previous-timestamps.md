# Remultiplexed HEVC got the timestamps of the previous picture

**Found** by a model tester: 178 of 180 pictures from `ffmpeg -c copy` (5.1), a regression of the split by access units.

**Cause.** That ffmpeg leaves the zero byte of each start code at the end of the previous PES packet, so the access unit counted as starting there.

**Fix.** The zero byte starts the access unit only if its packet has times that belong to no picture yet, or the next packet has none.

**Test.** `the_zero_byte_of_a_start_code_may_end_the_previous_pes_packet`.
