# A relay whose clock was within the documented 5 minutes saved nothing

- **Found by:** a model tester of the operator's tools, on real processes.
- **Symptom:** one of three relays was 4 minutes slow. No segment was saved, `/readyz` listed nothing, and the publisher named no cause.
- **Cause:** the relay refused the show's record as over 60 s ahead, and a receipt counts only with that record.
- **Fix:** [the relay compensates](network-clock.md), and reports `clock_wrong`.
- **Test:** `relay_with_a_clock_error_of_up_to_five_minutes_saves_and_reports_it`.
