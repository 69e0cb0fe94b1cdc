# Viewers that joined up to 5 s after a raid were moved to its target

**Found by** a model tester: 136 of 252 such viewers left the running show.

**Cause.** A relay repeats a recent notice as a new `Raid` to a subscriber that names a position, as after a change of source. The viewer
followed it, although it had received the same notice as `PastRaid` and stayed.

**Fix.** A session ignores a notice from before its start that it first received as past, unless the show ends with it. The fix is in the viewer,
so it holds with older relays. A notice from after the start is followed in either form, so no relay can suppress a raid by relabelling it.

**Test.** `raid_output::repeated_notice_does_not_move_a_viewer_that_joined_after_it` in gust-viewer.
