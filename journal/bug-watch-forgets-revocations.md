# `gust watch` forgot revocations between runs

- **Found by:** a model's review of the documented limits.
- **Symptom:** a later run played a revoked key if its relays hid the revocation. The browser player kept them.
- **Fix:** `RevocationCache` stores the record in one file for each floor, so that concurrent viewers need no lock.
  Conflict proofs are not kept: a run would start `compromised` until it learned of the revocation that cleared the mark.
- **Cost:** one small file for each watched channel that has a revocation.
- **Test:** `revocation_is_kept_for_a_later_run_that_no_relay_tells`.
