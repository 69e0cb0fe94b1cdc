# The age of input that waited

## Problem

`gust publish` dated each byte by the time it was read. After a 10 s pause of the publisher, the source's buffered bytes got new capture times, and viewers showed bytes 12 s old as `live`. A pipe above the signing rate and an RTMP encoder behaved the same.

## Byte streams

A pipe carries no timestamps, so the age can only be bounded.

| Option | Why not |
|---|---|
| Date bytes by the last read that found the pipe empty | A source refills a 64 KiB pipe many times during one backlog, so it is empty in between |
| Require an idle time of some milliseconds | A healthy source of small writes at 40 Mbit/s is never idle that long, and would age for ever |
| Advance a virtual clock by bytes over the average rate | It understates the age whenever the rate rose during the pause |
| Read without limit | It does not help when the process is paused |

| Stay behind while a window exceeds 1.5 times the average rate (0.5.0) | Each keyframe does, so a backlog never ended. A slower catch-up was missed |

Chosen: the reader is blocked when the pipe was empty for less than half of a 250 ms window, and input is at most as old as the blocked time. The backlog then ends once the source has made it up, or makes up less than 0.2 s in 10 s, which spans a long keyframe interval.

Bytes cannot tell a catch-up at 1.05 times from a change of bitrate. MPEG-TS, the documented format, is therefore measured by its clock references, like RTMP. They count only during a backlog, so a source whose timestamps do not follow real time is not aged otherwise. Other formats use the earlier average rate, and their estimate is doubled.

A regular file has no source that waits, so its bytes date from their read.

Not detected: a delay upstream of the source, and without MPEG-TS a catch-up that a lower bitrate hides.

## RTMP

Frames have timestamps. A frame is as old as its delay exceeds the promptest frame's, which also covers a stalled link from the encoder.

That alone would call a stream stale for ever after a camera freezes without a jump in its timestamps, and slowly with clock drift. A real backlog grows or shrinks, so a delay that is steady for two windows of 2 s is forgotten, unless the publisher is blocking the encoder.

## Result

The three tests in `crates/gust/tests/cli/input_age.rs` (real processes) fail on 0.4.0 and pass now.

## A steady delay is no evidence

"A real backlog grows or shrinks" was wrong. A model tester put an RTMP encoder behind a link of 1.005 times its bitrate. After an outage of 10 s the delay stayed steady, was forgotten, and 1,073 of 1,284 live pictures were 10 s old.

| Option | Outcome |
|---|---|
| Never forget a delay | Safe, but each gap between the files of a playlist adds to it, and the stream stalls for good |
| Forget at the rate of clock drift only | The same: 200 ms take over three minutes |
| Require an idle socket between messages | Only RTMP has message boundaries to look at |
| **Forget only if timestamps predict the arrivals at least twice as well as sizes do** | Chosen. Behind a backlog a frame arrives when the link has carried its bytes, so a keyframe comes late. It needs no protocol's help |

The comparison is of squared errors of the intervals over 4.5 s. A steady delay under 1.5 s also shrinks by 0.1%, for drift. In 70 simulated links of 0.99 to 1.1 times the bitrate, with up to 200 ms of jitter, no frame counts as paced. On real processes the tester's case has no stale picture.

The first version compared chunks, by the sizes of their frames, and a second model tester broke it both ways. ffmpeg's MPEG-TS joins audio frames, so chunks came in bursts and a paused source stayed stalled, in 5 of 5 runs. Null packets made a backlog arrive at the pace of its timestamps, and 668 of 858 live pictures were stale. Comparing the pictures of one track, by the bytes on the link, fixed the padding, but SRT needed 10 s to recover and a pipe never did: ffmpeg's jitter exceeded the effect of ordinary sizes. The test is now a regression of each picture's added delay on the delay that its size would add, which averages jitter out. The slope, 1 behind a backlog, must be four standard errors below 0.75.

Cost: a source whose frames all have one size, such as audio alone or padded MPEG-TS at a constant rate, cannot show that it is not queued. If it pauses for over 5 s without a step in its timestamps, it stays stalled until it reconnects. The warning says so.

SRT and WHIP frames now keep the time at which they were queued, and an RTMP connection that of its admission. Before, the second connection of a blocked publisher was dated when the first had drained: 833 live pictures were 6 to 29 s old.

## The two looser tests

Both feed bytes without timestamps, and stay as they are.

- **The pipe of 1 MiB.** At 30 MB/s a pipe of 64 KiB is empty 2 ms after its writer loses its CPU. An empty pipe is all that a reader of opaque bytes can observe, and it looks the same as a source that has nothing to send. That is delay before the source writes, which cannot be seen.
- **19 s for the return to live.** Without a known rate, only 10 s without progress show that a backlog is over. A shorter period is less than one long keyframe interval, and takes a slow catch-up for live. The 5 s of `live` are asserted unchanged.
