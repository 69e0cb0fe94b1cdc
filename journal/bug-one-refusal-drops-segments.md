# One full relay made a full spool drop segments

- **Found by:** A model that reviewed the code, and a model tester on real processes.
- **Symptom:** With one full relay and four stalled disks, segments that no relay had were deleted. Unrequested refusals also ended an
  exit's wait.
- **Cause:** All relays shared one count of refusals, and a timeout counted as an inability to store.
- **Fix:** A relay counts as unable only after its own refusal, and a segment without a copy goes only if at least three refuse.
- **Tests:** `one_full_relay_does_not_make_a_full_spool_drop_a_segment` and
  `unrequested_refusals_of_one_relay_do_not_end_the_wait_for_a_backlog`.
