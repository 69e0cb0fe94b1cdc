# `gust status` omitted the first sequence after a revocation

- **Found by:** a model tester, on real processes.
- **Cause:** a relay offered a revoked head only if that segment was vouched for, and a killed publisher's last fragment
  is not.
- **Fix:** a valid vouch for any earlier segment suffices. The head only bounds the range, and is never played.
- **Test:** `status_has_the_first_sequence_although_the_last_revoked_segment_has_no_vouch`.
