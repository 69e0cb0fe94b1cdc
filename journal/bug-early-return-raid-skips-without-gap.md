# A pipe skipped to a recent raid without a gap (partly fixed)

- **Found by:** a model tester of the last fixes, on real processes.
- **Symptom:** a pipe whose outage covered a revocation, and ended 3 s after a raid, left out 15 s of the channel with no `gap` event.
- **Cause:** a notice under 5 s old sets no release limit, and only such a limit made a raid declare its gap. The revocation had
  stopped the output, so no later part declared it either.
- **Failed attempt:** comparing the notice with the last played header changed nothing, since a revocation clears that header.
- **Fix:** a pipe that a revocation has stopped declares the gap up to the notice when it reports the raid. No tester has tried this change.
- **Cost:** none.
- **Still open:** the pipe does not get that backlog. Earlier changes of when a pipe enters it caused four regressions, so none was tried.
- **Tests:** `pipe_declares_what_it_skips_before_a_recent_raid_that_follows_a_revocation`, which failed without the fix, and
  `known_issue_pipe_misses_its_backlog_before_a_recent_raid_that_follows_a_revocation`.
