# Replacing the authority imported a thief's denials, and dropped tier sizes

- **Found by:** A model, in a review of the fix for dropped denials, and a model tester, part `operator`.
- **Symptom:** A denial with a serial below the ledger's first entry entered the new ledger unasked. `gust network tiers`
  ended with the old key.
- **Cause:** Such a denial was taken for one of 0.4.0, but its signer chooses the serial. Tiers were not in the ledger.
- **Fix:** Only a network file without `id`, as 0.4.0 wrote it, gets that import. Every other ledger is as old as its key,
  so the denial fails the command until `--unlisted` decides. Tier sizes enter the ledger, the comparison and `reissue`.
- **Second fix:** That left the first replacement on a network that 0.4.0 created, where the owner's denial and a backdated one
  are the same bytes. The exception is now gone, and every record that the ledger lacks needs `--unlisted`. Letting relays
  attest which denials they held under 0.4.0 was rejected: the thief may have sent one then.
- **Cost:** 0.5.0 cannot read a ledger that lists tier sizes. With denials of 0.4.0, the first run of the command exits 1.
- **Test:** `membership::a_change_of_authority_keeps_tier_sizes_and_imports_no_backdated_denial` and
  `a_network_without_an_id_imports_no_backdated_denial`.
