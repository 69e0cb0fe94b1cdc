# `gust export --from 0:30` started at 0:14

**Found by** a model that followed the tutorial, with an encoder that connected 15 s after the publisher started (4 of 4 runs).

**Cause.** A relative time was added to the first sequence. Waits for an encoder, pauses and gaps take sequences but no playing time.

**Fix.** `SegmentTimes` runs the recording through the assembler that builds the clip, and relative times are looked up on that timeline.

**Cost.** A cut reads the recording once more.

**Test.** `clips::skipped_sequences_take_no_time_in_a_clip` in gust-media.
