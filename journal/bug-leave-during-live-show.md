# A departed relay kept storing a live show, so `leave` did not end

- **Found by:** three model testers, on real processes.
- **Symptom:** `leave` on a home of a live channel ran until the show ended, and `saved` counted that relay's receipts.
- **Cause:** `Draining` relies on an exit to close the links, and a departed relay keeps running. The archive did not look at the departure.
- **Fix:** it stores no new segment, statement or shard, signs no receipt, and closes its publishers' links at the end of the drain.
- **Test:** `home_that_leaves_during_a_show_signs_no_receipt_and_ends_its_handover`.
