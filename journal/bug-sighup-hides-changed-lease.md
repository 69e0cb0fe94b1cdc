# SIGHUP did not name a changed `lease_seconds`

- **Found by:** a model tester of the operator's tools, on real processes.
- **Cause:** a list of the keys that need a restart lacked it. It also missed that a moved `key` moves the default `marker`.
- **Fix:** only the keys that a running relay applies are listed. The result is compared with the files as TOML, so every other key is named, also a future one.
- **Tests:** `every_changed_key_is_applied_or_named` and `lease_admission_and_a_removed_authority_wait_for_a_restart`.
