# A full relay claimed to be rebuilding for as long as it was full

- **Found by:** a model tester of the storage fixes.
- **Symptom:** It counted as a third silent domain, so after two crashes no fetch of an exported key's video succeeded.
- **Cause:** It kept its repair jobs, and each download counted as progress although its write failed.
- **Fix:** Only a durable write is progress, and a failed one ends the jobs.
- **Cost:** After a transient write error, repair waits for the next offer.
- **Test:** `full_relay_does_not_claim_to_be_rebuilding`.
