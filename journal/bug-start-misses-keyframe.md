# Rewinds and cuts lacked the video up to their first keyframe

**Found by** model testers, twice. `gust watch --from SEQUENCE` lacked 120 of 270 frames. A rewind or `gust export --from` just after a revocation
or a pause lacked 150 of 270. All exited 0 with no gap.

**Cause.** A start at a sequence never went back to its keyframe. And a header names no keyframe of an earlier broadcast, so the viewer and the cut each took
the segment itself for one.

**Fix.** `find_decoding_start` decides for both. Without a keyframe it leads to the broadcast's first part, and along that part's link, unless the
stream has no codec init, or the part is a takeover or a discontinuity. A start inside a pause goes back too. The command uses the new `StartAt::KeyframeBefore`,
since the HLS replay and library users rely on `StartAt::Sequence` being exact.

**Cost.** Up to two further requests to the archive for each broadcast that is crossed.

**Tests.** `start_keyframe::*` in gust-viewer.
