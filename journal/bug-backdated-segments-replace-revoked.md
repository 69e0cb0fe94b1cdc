# A newer stolen key replaced revoked video in a fetch

- **Found by:** a model tester (known bugs), on real processes.
- **Symptom:** exit 0 with only the thief's backdated bytes.
- **Cause:** a revoked rival disputed nothing.
- **Fix:** it disputes an unvouched segment, unless the winner's key was issued after the revocation and before the sequence. That exception keeps a revoked
  key from blocking later shows.
- **Cost:** exit 3 until the streamer vouches.
- **Test:** `revoked_rival_disputes_an_unvouched_segment_unless_it_follows_the_revocation`.
