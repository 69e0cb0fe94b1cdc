# Substitutes did not find the one that had the stream

- **Found** by the lab, in `leak-partition.toml` at 200 ms parts: a viewer was not live for 6.8 s after its site was cut off from all five homes.
- **Cause:** each substitute searched the storage order by itself, with a backoff and among mostly unreachable relays. Three took 5 s to find the one that got the push. The publisher took that for withholding,
  and uploaded its backlog to one after another.
- **Fix:** a publisher whose primary is a substitute names it in `Substitute`, and its other links subscribe to that relay. They accept this only from a link with an unrevoked key, and only for a relay of the roster.
- **Test:** `a_key_that_leaks_in_a_partition_is_revoked_on_both_sides`. On seeds 1 to 4 the longest outage is now 1.6 s (simulated).
