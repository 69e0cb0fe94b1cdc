# A wildcard `public_address` was advertised

- **Found by** a model tester (operator's tools).
- **Symptom.** With `0.0.0.0:4100`, `doctor` passed but no other host could dial the relay, and nothing was saved.
- **Cause.** Only the default address was checked for a wildcard, and Linux connects one to the local host.
- **Fix.** `public_address` and `browser.url` refuse an unspecified host.
- **Cost.** Such a configuration, which worked only on one machine, no longer starts.
- **Test.** `start_up_errors_name_their_cause` in `crates/gust-net/tests/net/operator.rs`.
