# SIGHUP ignored a changed bootstrap list

- **Found by:** A model tester, part `operator`.
- **Symptom:** A cut-off relay logged a successful reload of a current network file, and stayed cut off.
- **Cause:** The control plane copied only the authorities from a new configuration.
- **Fix:** It also takes the bootstrap relays, and changed seeds are resolved again. The certificate watcher, which
  reads the network file too, now logs the changes that need a restart.
- **Cost:** None.
- **Test:** `a_relay_with_an_unresolved_seed_waits_and_dials_its_new_bootstrap_relays`.
