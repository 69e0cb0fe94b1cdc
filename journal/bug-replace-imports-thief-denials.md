# Replacing the authority imported a thief's denials, and dropped tier sizes

- **Found by:** A model, in a review of the fix for dropped denials, and a model tester, part `operator`.
- **Symptom:** A denial with a serial below the ledger's first entry entered the new ledger unasked. `gust network tiers`
  ended with the old key.
- **Cause:** Such a denial was taken for one of 0.4.0, but its signer chooses the serial. Tiers were not in the ledger.
- **Fix:** Only a network file without `id`, as 0.4.0 wrote it, gets that import. Every other ledger is as old as its key,
  so the denial fails the command until `--unlisted` decides. Tier sizes enter the ledger, the comparison and `reissue`.
- **What remains:** At the first replacement on a network that 0.4.0 created, the owner's denial and a backdated one are
  the same bytes. Both are imported and printed, since dropping them would readmit relays. Failing until `--unlisted`
  decides is possible, and was not chosen: such a ledger always lacks the denials of 0.4.0, so the command that 0.5.0 documents
  would fail with no thief's record. A wrong import admits nobody, and `deny --undo` lifts it.
- **Cost:** 0.5.0 cannot read a ledger that lists tier sizes.
- **Test:** `membership::a_change_of_authority_keeps_tier_sizes_and_imports_no_backdated_denial`.
