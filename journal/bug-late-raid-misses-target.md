# A lossless viewer that follows a raid late misses the target's start

- **Found by** a model tester (fixes to the viewer). 0.5.0 has it too.
- **Symptom.** With its reader blocked for 14 s, `--lossless` omitted 13 s of the target without a gap, or did not exit.
- **Cause.** `Raid` waits for the backlog, and `run_watch` then joins the target with `StartAt::Live`.
- **Fix.** None was tried yet. The session should start at the notice's sequence, which the event does not carry.
- **Test.** The expected failure `tests/known_issues/late-raid-misses-target.py`.
