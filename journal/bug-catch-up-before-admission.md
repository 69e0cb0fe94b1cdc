# A relay that caught up before a channel was admitted confirmed that it had no show

- **Found by:** a model tester, on real processes.
- **Symptom:** relays that started during a denial, or before the grants of a new authority, later answered an empty list with a quorum.
- **Cause:** the catch-up dropped the channel's records as not admitted, and admission started no comparison.
- **Fix:** a catch-up, and the first comparison on a link, keep such records. They are not served, and the flood still refuses them.
- **Test:** `relay_that_joins_during_a_denial_has_the_records_when_it_is_lifted`.
- **Cost:** a malicious neighbour can add records of unadmitted channels, up to the limit of 400,000 that an open network has.
