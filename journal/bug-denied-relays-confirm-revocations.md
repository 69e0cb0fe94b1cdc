# Denied relays confirmed a revocation

- **Found by:** A model tester, part `operator`.
- **Symptom:** `gust key revoke` exited 0 on the word of three denied relays, and the members later carried the key.
  Expired relays confirmed revocations and saves too.
- **Cause:** A relay acknowledged without regard to its own membership, and the submitter never read the deny list.
- **Fix:** A denied or expired relay refuses submissions, except records about itself, and is unsynchronized for every
  channel, which also stops receipts and live delivery. The submitter asks for the deny list and discounts those relays,
  since a malicious or older one still acknowledges. Former members no longer count among the required bootstrap relays,
  and a record query follows them to members.
- **Also:** A model tester then showed that expired relays of 0.5.0 still counted. The submitter discounts a relay whose
  certificate has expired by its own clock (`acknowledgements_of_expired_relays_do_not_count`).
- **Cost:** An expired relay stops live delivery at once.
- **Test:** `a_denied_or_expired_relay_confirms_nothing` and `submit::acknowledgements_of_denied_relays_do_not_count`.
