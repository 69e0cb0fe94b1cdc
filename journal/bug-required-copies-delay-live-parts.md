# Required copies delayed live parts on a narrow uplink

- **Found by:** A model that reviewed changed tests.
- **Symptom:** On an uplink of 1.2 times the stream, with a home that stores nothing, live video was up to 6 s late, against 461 ms in 0.6.0.
- **Cause:** Required copies no longer wait for a budget, and a segment was written at once. It held the uplink for 830 ms, the next live part missed its deadline, and the failovers kept the uplink saturated.
- **Fix:** While the uplink carries less than twice the stream, a copy of a saved segment is sent part by part when the uplink is drained. It cannot starve: a part leaves at least once a second, and the rest leaves at once if a save is overdue or the spool is half full.
- **Failed attempt:** Pacing every upload that would take 300 ms. The estimate of a fast uplink is low, so it paced copies there too, and three tests failed: hedges came later, and a segment was not spread.
- **Tests:** `required_copies_do_not_delay_live_parts_on_a_narrow_uplink`, `required_copies_are_not_starved_on_a_narrow_uplink`.
