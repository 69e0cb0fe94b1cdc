# A late backlog was not repaired after a restart

- **Found by:** a model tester of storage.
- **Symptom:** Segments saved three hours after their sequence fell from five copies to none as disks were replaced.
- **Cause:** For a recovered or repaired record, the end of repair was estimated once, from its sequence and the wall clock.
- **Fix:** Each record has the Unix time of its save, which the store keeps and a repaired copy inherits from the listing. It is
  compared with the clock in every round. The retention clock was not used: a relay that returns after an outage would copy expired
  video to four others, and restarts could keep it for ever.
- **Cost:** About 15 bytes and a shared fsync for each late segment. Version 0.5.0 skips the entry, and sends no save times.
- **Test:** `late_backlog_is_repaired_for_the_retention_despite_restarts_and_then_expires`,
  `relay_that_started_with_a_fast_clock_repairs_once_the_clock_is_corrected`, `save_time_survives_a_power_loss`.
