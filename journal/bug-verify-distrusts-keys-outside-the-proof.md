# `gust verify` distrusted keys that were in no conflict proof

- **Found by:** a model reviewer.
- **Symptom:** while a channel was marked as compromised, it exited 3 for an earlier show of another key, whose fetch exited 0.
- **Cause:** a recording treated the proof as a revocation of every key up to its newer one. The resolver distrusts only its two keys.
- **Fix:** a recording does the same, for signers and vouchers.
- **Test:** `a_conflict_proof_discredits_only_its_own_keys`.
