# A start with a stale clock after an outage stopped repair

- **Found by:** a model tester of the operator's tools, on real processes.
- **Symptom:** five relays were off for 3 h, booted at their last saved time, and were stepped by NTP 5 s later. None offered its video again, and replacing the disks in turn lost the show without a report.
- **Cause:** by the stale clock the downtime was seconds, and the lease horizon was current, so each relay concluded for good that it had been off alone. The step then aged its video by 3 h.
- **Fix:** wall-clock time that passes without running time is recorded as a downtime, and the relay decides again whether it was alone. This covers a suspend too. Time that the clock has shown before,
  or that precedes the stored video, is no jump.
- **Tests:** `start_with_a_stale_clock_after_an_outage_does_not_end_repair` and `relay_that_was_off_alone_and_boots_with_a_stale_clock_brings_no_expired_video_back`.
- **Cost:** a relay whose clock jumps after its first 15 minutes cannot tell that it was alone, and so may offer video that the others have expired.

**Follow-up.** A model tester set all clocks four hours ahead for 2 s. The stored jump put the relay's start in the future, which hid a later outage of three hours, and repair stopped. A start now retracts every outage that ends after it (`a_jump_into_the_future_is_retracted_with_its_start`).
