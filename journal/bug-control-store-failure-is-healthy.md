# A relay that could not store revocations reported no problem

- **Found by:** a model tester of packaging.
- **Symptom:** On a full file system the relay refused grants and a revocation, while `/readyz` and `gust_problem` showed nothing.
- **Cause:** Only the result of a segment write reached the health check.
- **Fix:** A failed write of control records shows as `storage_failed` until its repeat succeeds, and so does a save that the
  disk leaves unanswered for 10 s. A dead segment store thread stops the relay.
- **Cost:** None.
- **Test:** The script of the report, and `hanging_disk_is_reported_until_it_answers`.
