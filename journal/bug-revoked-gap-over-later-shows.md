# A pipe's `revoked` gap covered a later, valid show

- **Found by:** the model test, in seed 61,002,308.
- **Symptom:** a pipe beyond a partition learned of a revocation 19 s late, and called all the time since its last part `revoked`.
- **Cause:** the gap ended at the time at which the viewer learned of the revocation.
- **Fix:** if the next broadcast had begun before that, the viewer was cut off. The gap is then `late`, as after its own outage.
- **Test:** `seeds_with_a_late_revocation_or_a_short_backlog_have_no_violation`.
