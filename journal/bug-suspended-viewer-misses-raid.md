# After a suspend of its machine, a viewer missed a raid or a show

- **Found by:** a model tester (clients), on real processes with an imitated suspend.
- **Symptom:** a raid in the suspend was ignored, or followed at the live edge without a gap. A waiting file missed a show.
- **Cause:** the publisher's time and the session's start were computed from a monotonic clock that omits a suspend.
- **Fix:** `Watcher` reads `CLOCK_BOOTTIME`, so a suspend is an ordinary outage. A browser has no such clock, so a notice may
  also be ahead by an unconfirmed step of the wall clock.
- **Tests:** `tests/regressions/suspended-viewer-misses-raid.py`, `player_is_told_of_a_raid_in_a_suspend_that_its_monotonic_clock_missed`.
