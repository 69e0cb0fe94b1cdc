# A restart or SIGHUP hid a full or failing disk

- **Found by:** Model testers, part `operator`.
- **Symptom:** `/readyz` listed nothing until the next write failed. `gust key revoke` called relays that could not
  write unreachable.
- **Cause:** Health came only from the results of writes, and SIGHUP cleared every result. The submitter kept only
  permanent refusals.
- **Fix:** A start measures the free space, a closed control store is opened again every second, and SIGHUP clears only
  `storage_full`. The submitter reports the last refusal.
- **Cost:** None.
- **Test:** `a_full_file_system_is_reported_before_the_first_save` and
  `membership::relays_that_cannot_open_their_control_store_say_so_until_they_can`. For SIGHUP,
  `relay::a_reload_keeps_the_report_of_a_failed_disk`.
