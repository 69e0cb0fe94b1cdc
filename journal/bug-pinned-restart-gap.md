# A pinned viewer confirmed a restart gap that its relay had not

- **Found by:** a model that read the code.
- **Symptom:** with `--only-relay`, a file exited 0 after a `restart` gap although its relay had answered "unknown", or not at all.
- **Cause:** the check skipped the quorum for a pinned viewer, and then took any end of its read for an answer.
- **Fix:** the relay must confirm its records.
- **Test:** `pinned_file_confirms_a_restart_gap_only_if_its_relay_confirms_its_records`.

**No fix** if that relay lies, or has only just been cut off: the other show's absence has no signature, and the viewer may contact nobody else. Registrars' answers through the relay are unsigned too.
The alternative is exit code 4 for every pinned file that starts before its show, although one honest relay is to be enough to watch one.
