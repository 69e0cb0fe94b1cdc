# `gust cluster up --relays 1` never became ready in a larger cluster's directory

- **Found by:** A model tester, part `operator`.
- **Symptom:** It waited for its timeout, and named no cause.
- **Cause:** [A relay that restarts alone](bug-lone-relay.md) waits for another.
- **Fix:** The command refuses at once, and says why.
- **Cost:** None.
- **Test:** `membership::one_relay_of_a_larger_cluster_is_refused_at_once`.
