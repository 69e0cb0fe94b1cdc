# A restarted publisher signed vouches without an event

- **Found by:** The lab, with [stronger liars](bug-lab-weaker-than-product.md), on seed 519.
- **Symptom:** The checker reported a revoked key's play. The parts were the streamer's own, and vouched for.
- **Cause:** Only the vouch of a newly closed segment was reported, not that of a recovered segment or of a revoked, torn
  one.
- **Fix:** Each is reported where it is signed.
- **Cost:** None.
- **Test:** `every_statement_that_a_restart_sends_is_reported` and `the_vouch_of_a_revoked_torn_segment_is_reported`.
