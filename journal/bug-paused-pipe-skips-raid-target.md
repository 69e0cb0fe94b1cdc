# A pipe that was paused during a raid skipped the target's video

**Found by** a model tester. A reader that paused for 15 s from the notice on lost 13 s of the target, or all of it if the target raided on, with no gap.

**Cause.** A pipe chose its first position only when it could release a part. The new session started paused, so it followed the live edge without one.

**Fix.** A pipe's session that follows a raid fixes its start after a second, as a file does (`Timeline::has_fixed_start`). From there it is an ordinary paused pipe.

**Cost.** A pipe whose switch takes over a second first downloads the keyframe of the switch, not the newest.

**Test.** `raid_output::pipe_that_is_paused_at_the_switch_gets_the_target_from_there` in gust-viewer.
