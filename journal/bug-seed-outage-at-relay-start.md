# A relay whose seeds failed served revoked keys

- **Found by:** A model tester, part `robustness`.
- **Symptom:** After a 3 s outage of the only seed, a new relay reported `ready`, never joined, and carried a revoked
  key.
- **Cause:** Seeds were resolved once, and a relay without contacts took itself for the only one. The only bootstrap
  relay of a network did the same after losing its disk.
- **Fix:** Unresolved seeds rule out being the only relay, and the host resolves them again, with backoff, until one
  names a relay and whenever there is no neighbour. A relay that knows no other also waits 2.5 s, in which its
  neighbours redial it.
- **Cost:** The first relay of a network is ready 2.5 s later.
- **Test:** `membership::a_relay_joins_when_its_seed_returns` in the command-line tests, and
  `a_relay_with_an_unresolved_seed_waits_and_dials_its_new_bootstrap_relays` and
  `the_only_bootstrap_relay_does_not_serve_from_an_empty_disk` of the control plane.
