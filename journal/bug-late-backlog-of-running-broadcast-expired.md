# A late backlog of a running broadcast was called expired

- **Found by:** a model that reviewed the fix for backlogs of a later run.
- **Symptom:** with two holders silent and the third hiding a segment that was saved late, a fetch called it expired and exited 0.
- **Cause:** retention counts from the save. A reader inferred a late save only from a record that was signed long after the broadcast's end.
- **Rejected:** doubting every expired segment while a holder is silent. With a fifth of the relays absent, 67% of the shows of over two hours would exit 4 (calculated).
- **Fix:** the record states a bound on its save delay, if that is over a minute. The bound doubles, so two hours take eight versions.
- **Tests:** `segment_has_not_expired_within_the_stated_save_delay_while_its_holders_are_silent` and `record_states_the_delay_of_a_late_backlog_while_the_broadcast_runs`.
- **Cost:** about five bytes in such a record. A fetch of it exits 4 for up to twice the delay longer while a holder is silent.
