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
