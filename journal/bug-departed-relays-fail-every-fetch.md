# Three relays that had left made every later show unfetchable

- **Found by:** a model tester (operator), on real processes.
- **Symptom:** 3 of 15 relays stopped 35 s before a show. Its default fetch exited 1, and would have until their
  certificates expired.
- **Cause:** the rule that three silent domains may hide a show counted every roster entry, and the roster did not say
  who had left.
- **Rejected:** tolerating silent ranks beyond the homes, or a fraction of them. A publisher in a partition saves
  exactly there. Probes by the homes start only with the channel, so they cannot tell a departure from that partition.
- **Fix:** an advertisement carries a lease, which a running relay renews for an hour every 30 minutes, and a stopping
  one ends 30 s ahead. A search ignores a silent relay for later sequences, if most relays that answer have run long
  enough to know of a renewal.
- **Cost:** two floods an hour for each relay, and two for a clean restart. A crashed relay still counts for up to an
  hour, and a relay of 0.5.0, or one that crashed before its first lease, until it is denied. A partition of over 30
  minutes can hide a show that starts after that time.
- **Test:** `silent_relays_hide_nothing_after_the_end_of_their_leases`,
  `lease_is_renewed_while_a_relay_runs_and_ends_when_it_stops`.
