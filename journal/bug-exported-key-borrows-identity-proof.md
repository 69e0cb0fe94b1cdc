# A revoked key could borrow the identity key's proof

- **Found by:** A model tester, by reading. Seven existing tests turned out to rely on it.
- **Symptom:** A revoked exported key that signed with the ID of the streamer's running broadcast played on one colluder's answer.
- **Cause:** The shortcut asked whether the broadcast had an identity proof, not which key signed the part. Once taken, it held for every later key.
- **Fix:** [the gate](key-gate.md) judges each key. A proof counts only with an automatic key at the edge, and allows no exported key below that serial.
- **Test:** `key_gate::an_exported_key_cannot_borrow_the_identity_proof_of_its_broadcast`.
