# `gust relay leave` exited 1 once the bootstrap relays had left

- **Found by:** a model tester, on real processes.
- **Symptom:** in a migration, the last original relay's command failed after 30 s, without waiting for the handover.
- **Cause:** it required acknowledgements from two relays of the network file.
- **Fix:** it asks 16 random relays of the local relay's roster, and the network file's only if that gives none.
- **Test:** `relay_leaves_although_no_bootstrap_relay_runs`.
- **Related:** [a leaving relay that withheld a channel counted no copies](bug-leave-denies-copies-of-withheld-channel.md).
