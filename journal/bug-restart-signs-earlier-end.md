# A restart signed an earlier end of saved video, or abandoned it

- **Found by:** A model that reviewed the code, and a model tester on real processes.
- **Symptom:** With three holders out of reach, a restored state directory sealed a prefix. After a power loss, a saved segment was signed
  as abandoned. Both fetches exited 0.
- **Cause:** Three answers of any homes, or a timeout, completed the check.
- **Fix:** The restart dials the record's holders, and waits for them. See [recovery-waits-for-holders.md](recovery-waits-for-holders.md).
- **Tests:** `restart_leaves_a_show_open_until_every_holder_has_answered` and
  `restored_backup_does_not_call_a_segment_unsaved_whose_holders_are_out_of_reach`.
