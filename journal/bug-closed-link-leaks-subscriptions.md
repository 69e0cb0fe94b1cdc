# Subscriptions on a dialled link were never removed

- **Found by** a model tester (robustness).
- **Symptom.** A relay answered each `Hello` with `Subscribe` and `Draining`. Long after it was killed, its peers
  counted 80 viewers each.
- **Cause.** Requests were accepted on dialled links, and three paths closed a link without the rest of the clean-up.
- **Fix.** Requests on a dialled link are ignored. Draining, timed-out and unused links all end in
  `Relay::close_connection`, which also frees their state in the control plane and the witness.
- **Cost.** None.
- **Test.** `subscription_on_a_dialled_link_takes_no_capacity` and
  `gauges_return_to_their_idle_level_after_hostile_clients_leave` in
  `crates/gust-swarm/tests/swarm/live/hostile_clients.rs`.
