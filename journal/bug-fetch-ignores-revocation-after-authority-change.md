# A change of authority hid revocations

- **Found by:** A model tester, part `operator`.
- **Symptom:** Between the relays' restart and the new grant, a fetch returned a revoked key's video with exit 0.
- **Cause:** The floor of a channel without a grant was kept outside the record tree, where no look-up read it, while
  the archive served its segments.
- **Fix:** Every look-up of a register falls back to those records. They still stay out of reconciliation until the
  grant: accepting floors of ungranted channels from neighbours would let one malicious relay fill every other, and a
  grant of the leaked key proves nothing.
- **Cost:** None.
- **Test:** `a_revocation_stays_in_force_while_its_channel_awaits_a_new_grant`.
