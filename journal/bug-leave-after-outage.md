# After an outage, `gust relay leave` handed nothing over

- **Found by:** two model testers, on real processes with a faked clock.
- **Symptom:** after three hours with every relay off, each `leave` exited 0 in under a second, and the fifth took the last copy. Erased disks were not refilled either.
- **Cause:** files expired by running time, but repair and the handover chose segments by wall-clock age.
- **Fix:** a segment's age is on the retention clock, is stored with a repaired copy, and passes on in listings. [one-retention-clock.md](one-retention-clock.md) has the design.
- **Tests:** `holders_that_leave_after_an_outage_hand_their_video_over` and `repair_after_an_outage_lasts_for_the_rest_of_the_retention_and_no_longer` in `gust-testnet/tests/archive/handover.rs`.
- **Not fixed:** shards are still repaired only for two hours of wall-clock time. The five plain copies are repaired.
