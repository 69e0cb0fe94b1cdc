# A late raid and its return raid played video twice

- **Found by:** a model tester (fixes to the viewer), on real processes.
- **Symptom:** A raids B, and B raids A. A file or pipe that was stopped meanwhile got up to 11 s of A twice.
- **Cause:** the viewer went on releasing A's backlog during the 1 to 2 s in which it prepares a raid, and so passed the
  time of the return raid, at which its next session of A began.
- **Fix:** until a delayed raid is reported, nothing over 2 s after its notice is released. A pipe that skips to the
  live edge gets its gap before the raid. If the notice itself arrives after later video, the return starts at the
  last keyframe that was read.
- **Rejected:** starting at the following keyframe, which would lose frames. Also limiting a slow reader's raid: that
  overtakes the unread parts already, and two tests showed the viewer `stalled` for it.
- **Cost:** after an outage with a raid, `--ignore-raids` is live up to 2 s later. A return within one keyframe
  interval [still repeated frames](bug-return-raid-repeats-keyframe-interval.md).
- **Tests:** `late_raid_leaves_its_channel_where_a_live_viewer_did`, `late_return_raid_continues_after_the_last_played_part`,
  `tests/regressions/late-return-raid-replays-video.py`.
