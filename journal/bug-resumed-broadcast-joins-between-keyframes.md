# A broadcast that resumed after a vouched rival was joined between keyframes

- **Found by:** a model developer, while tracing seed 9100384 of the model test.
- **Symptom:** the next sequence after a vouched rival has no gap and no discontinuity flag, so outputs appended its pictures to those of the other encoder, on which they do not depend.
- **Cause:** the assembler checked the link only after a gap.
- **Fix:** it also does when the broadcast changes, and resumes at a keyframe.
- **Test:** `another_broadcast_without_a_link_or_a_gap_starts_at_its_next_keyframe`.
