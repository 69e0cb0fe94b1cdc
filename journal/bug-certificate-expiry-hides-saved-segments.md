# Expiring certificates hid saved segments

- **Found by:** a model tester of the operator tools.
- **Symptom:** When 12 of 15 certificates expired together, a quarter of the channels could not be fetched, with every relay
  running.
- **Cause:** An expired relay leaves the storage order, and its offers were refused.
- **Fix:** Holders also offer a channel to the successors of relays that expire within the retention. Offers are accepted from a
  relay that expired within the retention and is not denied.
- **Cost:** Up to five more copies in the last two hours of a certificate.
- **Test:** `segments_reach_other_relays_before_the_certificates_of_their_holders_expire`,
  `holders_hand_over_their_segments_after_their_certificates_expired`.
