# A pipe that was behind at a raid lost seconds of video with no gap

**Found by** a model tester. On a link that slowed down before `gust raid`, 1 to 4 saved segments were neither played nor named (5 of 5 runs).

**Cause.** `Raids::report_raid` declared a gap only for a delayed notice, a complete output or a revocation. A gap that it did queue could be
overtaken by `Raid` while the application was writing, and was then discarded.

**Fix.** Every output that follows a raid names the positions up to the notice. A gap that directly precedes a raid is readable while paused.
The pipe does not fetch that video: its link is too slow already, and it would start the target late.

**Test.** `raid_output::pipe_that_is_behind_a_prompt_notice_names_the_video_before_it` in gust-viewer.
