# A thief replaced video after a revocation that named a later key

- **Found by:** a model tester (trust fixes), on real processes.
- **Symptom:** with three keys and the second revoked by name, a fetch returned the third's backdated bytes with exit 0.
- **Cause:** [the first fix](bug-backdated-segments-replace-revoked.md) read the floor as the time of the revocation, which it is not.
- **Fix:** `gust key delegate` signs the network's floor into the key. A revoked rival is harmless only if the winner's key carries a floor above
  it, and was issued before the sequence.
- **Cost:** a key that was issued offline or by 0.5.0 needs a vouch against any revoked rival.
- **Test:** `revoked_rival_disputes_an_unvouched_segment_unless_it_follows_the_revocation`.
