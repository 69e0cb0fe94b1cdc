# A seed of colluders made a viewer play a revoked key

- **Found by:** A model, in simulations of first contact.
- **Symptom:** A viewer whose seed named only colluders played a revoked exported key, although its link named honest
  relays.
- **Cause:** The seeds supply all five first relays, so that a raid spares the link's. Those are dialled only if nobody
  answers.
- **Fix:** In a rewind, or when the newest header has an exported key, the viewer asks three relays of every source for the records, and
  plays after their answers or 2.5 s. An automatic key is never written to disk and is live only by the identity key's
  proof, so it needs no check. Skipping the check in a crowd was rejected, since colluders can claim one.
- **Cost:** For exported keys: one more handshake before the first part, and up to three short connections from each
  viewer to the link's relays and to those of each seed.
- **Test:** `introduction::a_seed_of_colluders_cannot_make_a_revoked_exported_key_play`.
