# A fetch trusted a relay that had not caught up

- **Found by:** a model tester (trust), on real processes.
- **Symptom:** `--only-relay` saved a revoked key's video from a restarted relay.
- **Cause:** any settled search counted as having current records, and they were never requested again.
- **Fix:** before its last item a fetch requests the records again, and waits for a synchronized answer. If they concern a released segment, the
  command starts again with them.
- **Cost:** one round trip.
- **Test:** `segment_of_an_unsynchronized_relay_waits_for_its_records` and `revocation_during_a_fetch_makes_it_outdated`.
