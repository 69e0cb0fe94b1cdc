# A show was not found just after its first ranks stopped blocking it

- **Found by:** a model tester (core fixes), on real processes.
- **Symptom:** 55 of 60 relays restarted without their allow lists, and for under 15 s a fetch said "not found" with three holders up.
- **Cause:** the search returns to 20 ranks, and the pointers to the later holders were only in memory.
- **Fix:** none was tried. A relay could list itself as blocking until its first offers have arrived.
- **Test:** `known_issue_show_behind_relays_that_have_stopped_blocking_is_not_found`.
