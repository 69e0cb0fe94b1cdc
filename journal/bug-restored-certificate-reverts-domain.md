# A restored certificate brought back a corrected domain

- **Found by:** A model tester, part `packaging`.
- **Symptom:** A relay that was restored from its backup counted as a third failure domain again, so segments in two
  were `saved`.
- **Cause:** Roster entries were ordered only by the serial that the relay signs.
- **Fix:** A certificate carries its issue time as an added field. Between entries of different domains, the later
  certificate wins. A neighbour sends the relay that entry, and the relay adopts its certificate. Certificates of one
  domain stay unordered, so that one from a fast clock cannot block a renewal.
- **Cost:** About 10 bytes in each roster entry. A correction that 0.5.0 signed must be signed again to be protected.
- **Test:** `a_restored_certificate_does_not_bring_back_a_corrected_domain`.
