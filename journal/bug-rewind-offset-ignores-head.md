# `--from -DURATION` counted from the clock

- **Found by:** a model tester (clients).
- **Symptom:** 15 s after a show, `--from -8s` wrote nothing and never exited.
- **Cause:** A head that was not fresh was ignored.
- **Fix:** The offset counts from the newest head. Cost: a stale one counts only 1 s after the control links have
  answered, so that one relay cannot choose it.
- **Test:** `rewind_by_a_duration_counts_from_the_head_of_an_ended_broadcast`.
