# A fetch returned a thief's unrevoked segments

- **Found by:** a model tester (history), on real processes.
- **Symptom:** exit 0 with the thief's bytes in a partition, and again after the streamer's older key was revoked by name.
- **Cause:** silent domains did not count against a valid segment, and a revoked rival disputed nothing.
- **Fix:** a segment that only an exportable key signed, sealed or vouched for needs a quorum. A rival that was revoked by name disputes it.
- **Cost:** such video is unavailable while three domains are silent. A streamer with the newer key, who revokes the thief's older one,
  leaves the same signed records as this case, and must now vouch too.
- **Test:** `unvouched_segment_or_seal_is_unconfirmed_while_three_domains_are_silent` and `revoked_rival_disputes_an_unvouched_segment_unless_it_follows_the_revocation`.
