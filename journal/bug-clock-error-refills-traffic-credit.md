# A clock that was briefly wrong refilled the traffic credit

- **Found by:** a model tester of the operator's tools, on real processes.
- **Symptom:** a clock that was two days slow for 5 s added 264 MB, up to the maximum.
- **Cause:** the credit's time followed the wall clock back, and the step forward counted as elapsed time.
- **Fix:** a running relay earns by the monotonic clock. The wall clock measures only the downtime, from a stored time that never decreases.
- **Remains:** a clock that is ahead at a start cannot be told from downtime. It pays once, and later downtime earns nothing until that time has passed.
- **Test:** `clock_steps_earn_no_credit_while_running_or_across_restarts`.
