# Commands ignored revocations that their machine had stored

- **Found by:** A model tester, on real processes.
- **Symptom:** `gust watch` played a revoked key through a link to the thief's own network, and `gust verify` without `--network` exited 0.
- **Cause:** Only `watch` read the cache, and only the directory of the link's network. A revocation names no network.
- **Fix:** `read_revocations` reads every network's directory. `ViewerConfig::records` carries the result to viewers, fetches and queries, and `verify` and `export` apply its floor. The files stay where they were.
- **Test:** `offline_verify_applies_a_revocation_that_was_stored_on_any_network` and `key_gate::a_stored_revocation_needs_no_relay`.
