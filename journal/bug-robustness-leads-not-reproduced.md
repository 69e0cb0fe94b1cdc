# Leads on robustness that were not reproducible

- **Found by:** a model tester of robustness, and the list of known bugs.
- **Dialled links have no token bucket.** The transport limits them to 2,000 messages a second, or 20,000 for a certified relay, and
  live requests on them are ignored. A closed link's verification budget is removed by the common teardown.
  `dialled_connection_has_a_message_rate_limit` fails with a limit 100 times as high, and
  `link_that_the_relay_closes_leaves_no_verification_budget` without that step of the teardown.
  `whole_state_returns_to_its_idle_size_after_each_kind_of_hostile_client` finds no leak for 500 clients of each of twelve kinds.
- **`gust watch` exits 1 against a mutating `--only-relay`.** A relay that replayed or altered up to a quarter of its messages made none of
  400 real viewers exit within 5 s, half of them rewinds.
- **`gust fetch --all-branches` runs for over 45 s against it.** All 200 ended within 80 s: 9 with success, and 191 with `unreachable`.
  The time grows with the number of unreachable ranges, each of which has the documented 15 s.
- **Nothing reads `Capabilities`.** Supplementary offers and the eviction of shards now do.
- **An old relay is offered a conflict proof with an unknown field for ever.** No version since 0.5.0 has added a field to headers or
  delegations, so every relay refuses such a proof and none holds one to offer. protocol-evolution.md says how to add a kind of conflict.
- **Limits by address could exclude honest viewers behind one address.** In `tests/regressions/viewers-behind-one-address.py`, 100 of
  100 are live and write the whole broadcast. With `connections_per_address = 8` the script fails, as its publisher is refused too.
