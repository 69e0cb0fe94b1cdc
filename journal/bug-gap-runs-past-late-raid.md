# The gap of a pipe ran past a late raid

- **Found by:** a model tester (fixes to the viewer), as a lead. Reproduced with scripted relays.
- **Symptom:** the gap ended at the live edge, 13 s after the raid. After a return raid, the pipe played video within it.
- **Cause:** the pipe had already chosen to skip to the edge, and the raid declared all skips.
- **Fix:** the gap ends at the notice. The rest is declared only if the application stays on the channel.
- **Test:** `gap_of_a_pipe_ends_at_a_late_raid_and_continues_if_that_is_ignored`.
