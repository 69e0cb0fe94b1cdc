# An HLS rewind looped if a revocation came after the show's end

- **Found by:** a model tester (trust fixes), on real processes. [An earlier fix](bug-hls-rewind-drops-vouched-video.md) caused it.
- **Symptom:** 351,826 sessions in 40 s, and 503 for every further segment.
- **Cause:** The empty open segment kept the revoked key of its predecessor. Each new session reported the revocation again,
  which restarted it.
- **Fix:** A segment without parts depends on no key.
- **Cost:** None.
- **Test:** `hls::a_rewind_serves_its_unrequested_segments_again_as_far_as_they_are_vouched_for`, with an ended stream.
