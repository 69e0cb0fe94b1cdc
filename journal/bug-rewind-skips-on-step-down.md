# A rewind near the live edge skipped video in a step down

- **Found by:** a model tester (connectors), on real processes.
- **Symptom:** a `late` gap of 1 to 5 s when the link slowed.
- **Cause:** the deadline of a step down applied to lossless sessions too.
- **Fix:** they wait for the keyframe, also after a relay's advice.
- **Cost:** such a session stalls for as long as the rest of the keyframe interval takes.
- **Test:** `replay_near_the_live_edge_steps_down_without_a_gap`.
