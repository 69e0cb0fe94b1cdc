# One timeline for a source

## Problem

Each track decided alone whether a step in its timestamps was a reset of the clock. A model tester shifted one track by 3 to 8 s for
good with a [still, a playlist and a burst of lost packets](bug-tracks-lose-their-sync.md). The first frame after a step cannot show
whether the other track steps too, nor where that track will start.

## Design

- The tracks share one offset. A forward step of one track is a pause, up to 60 s. A backward step gives both tracks the new offset.
- A step of one track beside another that continues [is removed](bug-step-of-one-track-breaks-sync.md).
- After an ambiguous step, `Lookahead` holds all frames until the other track steps too, for at most 1 s. One offset is then chosen with
  which neither track overlaps itself. This delays a stream only at such a step.
- An FLV header, restarted continuity counters, a declared discontinuity and a new program map signal a join. No frame after it
  may land before it.
- If the other track takes longer, it chooses among the newer offsets by its usual lag.

## What was tried

The property test in `crates/gust-media/tests/media/timeline.rs` compares the published times of frames that were captured together
(virtual time). Each row adds to the one before.

| Version | Sources out of sync |
|---|---|
| Lookahead and joins. A track takes the other's offset if that moves it forward | 76 of 300. It also took an older offset, and undid a reset |
| Only a newer offset | 5 of 300 |
| Remove a forward step only if both tracks make it alike; expect a track at its mean lag, not that of its last frame | 8 of 1,500 |
| Learn frame intervals over 250 ms; map a frame that waits for its successor first | 11 of 5,100 |
| Drop a rule that moved a track which was 10 s behind: it also moved held pictures. Stricter bounds after a join | 8 of 10,200 |
| A joint reset ends a difference of bases | 0 of 10,002 |

A second model tester then found four faults on real processes, which the generator lacks and which now have tests of their own.

| Input | Fault | Fix |
|---|---|---|
| MPEG-TS after a silence | The picture that the demultiplexer had held ended the silence, so a real pause was removed, or removed from one track | The end of a silence holds for both tracks, for a second |
| A pause of both tracks that B-frames span | Pictures were presented 6 s after their successors | A step that a presentation time spans is a pause |
| Files whose timestamps continue | Their audio overlaps by its priming frame, which counted as a reset: 0.34 s of skew | 70 ms may overlap at a join |
| FLV at 0.5 pictures a second with B-frames | The audio starts 4 s after the first decode time, which counted as another base | The first presentation time counts too |

## Limits

Those sources were also used to find the faults. On two further sets of 10,002, five and four sources failed. Three of the nine were fixed, by looking ahead after any join that
a track has missed or lands before. In the other six, the timestamps suit two clocks by chance, and a track is 0.1 to 30 s off for up to 9 s. Three of them are an expected failure.

One of those three was later fixed, by looking ahead from the first frame of a track that a join adds, and another seed took its place. The rest is ambiguous when the frame must be timed:

- Seeds 506,766 and 507,263: the first frame after a join continues its track. A picture that a demultiplexer held from the previous stream has the same timestamp and position, so a reset
  there would shift every concatenated segment. The tracks are up to 0.24 s apart for a second.
- Seed 500,105: video that is sent 4 s late ends a pause 2.5 s before a reset by 2.5 s. Both offsets give a valid time, and its lag was last measured before the pause.
  The frame that decides arrives 2.5 s later, and live frames wait for at most 1 s.

Two cases without a signal were taken out of the generator after they failed, since the timestamps cannot decide them.

- A step back by under a second is taken for jitter. Each track makes it up at 7/8 of its frame duration, and they differed by up to 230 ms meanwhile.
  At two pictures a second such a step leaves the video's timestamps increasing, like a variable frame rate beside jittering audio. It is an expected failure.
- A track that was absent, and returns just after its own last timestamp, looks like frames that an encoder held back. It takes the
  common offset once it has passed the point of the reset.
