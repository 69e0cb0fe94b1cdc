# A revocation removed up to a keyframe interval from every output

- **Found by:** a model tester (clients), on real processes.
- **Symptom:** after `gust key revoke` during a show, a file viewer, a rewind, `gust verify --output` and `gust export` lacked 222 of 420 frames.
- **Cause:** the new broadcast skips a sequence and starts between keyframes, and `gust watch` reported every gap and flush as missing media.
- **Fix:** the same as for [a pause](bug-pause-drops-frames.md), since all outputs share the assembler. HLS still restarts at a keyframe when it
  discards segments.
- **Cost:** None.
- **Test:** `skipped_sequences_remove_frames_only_if_the_link_is_missing`.
