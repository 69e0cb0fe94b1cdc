# A step in one track's timestamps put it out of sync for good

**Found** by a model tester, on real processes. One track was 30 s ahead for 1.5 s, and stayed 30 s apart to the end of the show. It was a regression of
[one timeline](one-timeline.md).

**Cause.** Every forward step of one track up to 60 s counted as a pause, and after a backward step the other track followed the new offset.

**Fix.** A step that neither the other track nor the arrival time explains starts a lookahead. If both tracks continue side by side and the other does not
step, the step is removed. The offsets are then separate until the track returns, and a reset of both keeps their difference.

**Tests.** `the_offset_between_the_tracks_survives_a_step_of_one_track` adds steps from 1.6 s to an hour, for one frame or for good, to the random sources.
The tester's script now shows 0.00 s, for audio and video.

| Version (virtual time; both property tests) | Failures |
|---|---|
| Remove the step once the other track has continued | About 6% of sources. Held frames and a 4 s lag made real pauses look like steps |
| Two runs of frames of each track; a silence counts for a second after a held frame | 33 in 1,500 seeds |
| A step that the other track has just made is explained | 0 in 3,000 seeds; 12 in 10,002 unseen ones |
| Only a backward step that this track has not yet made counts as such; a return must come within a second, or beside the other track | 0 in seeds 0 to 10,001; 12 in 10,002 further unseen ones, 5 of them regressions |
| No forward step under 10 s is removed until the other track has run for 3 s | Those 5 pass; 1 in seeds 0 to 10,001 |
| The usual lag is not measured while only one track has passed a pause | 0 in seeds 0 to 10,001. See [the limits](one-timeline.md#limits) |

**Cost.** Up to 1 s of delay at such a step. A step under 1 s, or under 10 s next to a pause, is still taken as stated.
