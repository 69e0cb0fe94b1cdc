# One channel that filled its homes filled every relay

- **Found by:** a model tester (record).
- **Symptom:** 13 MB of video took 137 of 138 MB on 14 relays, and no channel could save.
- **Cause:** Copies were counted for a whole channel. A full relay that lacked one segment counted for nothing, so the next rank
  downloaded the whole history, became full, and counted for nothing.
- **Fix:** A refusal says what the relay holds of the offer. The holder chooses five relays for each group of segments that the same
  relays lack, and offers each relay only its part. Supplementary copies and statements are counted likewise. The audit applies to
  what a relay claims now or claimed in the previous round, so that it cannot disclaim just the audited segment.
- **Cost:** An appended field of `OfferReply`, and one round trip more for each wave of offers. Relays of 0.5.0 still count the old way.
- **Measured:** The script then used 81 of 138 MB. A relay that regains space still downloads segments that later ranks have taken over. In the
  virtual network, a live channel that fitted on none of 20 relays had up to 8.6 to 9.2 copies on average, in 12 seeds with a retention of
  300 s. Every sampled segment over 30 s old had at least four.
- **The nine copies** lose no saved segment, and no document promises at most five. They do exceed the sizing rule, and take space from the saves of other
  channels, which are then refused and not acknowledged. Nothing was tried against them. `docs/storage.md` states the limit.
- **Test:** `full_relays.rs`.
