# One channel that filled its homes filled every relay

- **Found by:** a model tester (record).
- **Symptom:** 13 MB of video took 137 of 138 MB on 14 relays, and no channel could save.
- **Cause:** Copies were counted for a whole channel. A full relay that lacked one segment counted for nothing, so the next rank
  downloaded the whole history, became full, and counted for nothing.
- **Fix:** A refusal says what the relay holds of the offer. The holder chooses five relays for each group of segments that the same
  relays lack, and offers each relay only its part. Supplementary copies and statements are counted likewise. The audit applies to
  what a relay claims now or claimed in the previous round, so that it cannot disclaim just the audited segment.
- **Cost:** An appended field of `OfferReply`, and one round trip more for each wave of offers. Relays of 0.5.0 still count the old way.
- **Test:** `full_relays.rs`.
