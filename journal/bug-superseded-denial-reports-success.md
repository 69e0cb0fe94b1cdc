# A discarded denial was reported as done

- **Found by:** A model tester, part `operator`.
- **Symptom:** After an `--undo` from a clock two hours ahead, `gust network deny` exited 0 without effect.
- **Cause:** The serial was the local clock, and an acknowledgement of any higher version counted.
- **Fix:** The serial exceeds the ledger's and the relays' for that ID. After a submission the command reads the denials
  back and fails on an opposite value. Comparing acknowledged versions was rejected: they are unsigned, and cover only
  the last record of a batch.
- **Cost:** Two more queries for each denial.
- **Test:** `membership::a_denial_overrides_a_record_from_a_fast_clock_or_fails`.
