# A lossless viewer that follows a raid late misses the target's start

- **Found by** a model tester (fixes to the viewer). 0.5.0 has it too.
- **Symptom.** With its reader blocked for 14 s, `--lossless` omitted 13 s of the target without a gap, or did not exit.
- **Cause.** `Raid` waits for the backlog, and `run_watch` then joins the target with `StartAt::Live`.
- **Fix.** If the raid was reported over 2.5 s after its notice, `Viewer::watch` starts a file or pipe at the notice's
  sequence. Adding the sequence to the event was rejected: it would break callers, and fix none of them.
  The tester's script then got the target from the raid on, and exit 0.
- **Cost.** The sequence is on the raider's clock, so the start is off by the difference between the two streamers' clocks.
- **Test.** `late_raid_starts_the_target_at_the_notice_unless_it_was_ignored`.
