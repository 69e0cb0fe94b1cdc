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

Chosen: the reader has fallen behind when the pipe was empty for less than half of a 250 ms window. From then on every byte dates from the start of that window, until a window is mostly idle and carries at most 1.5 times the average rate. That overstates the age of the backlog's end, which is the safe side.

A regular file has no source that waits, so its bytes date from their read.

The audit then saw bytes 9 s old called `live` on an overloaded machine. Probably the starved source paused inside its backlog, and one idle window ended it. A backlog now also lasts while the bytes read are over 1 s short of the earlier average rate, for up to 2 s after the last busy window. A source that dropped its bytes therefore returns to `live` 2 s later. A unit test covers the pauses; the overloaded run was not repeated.

Not detected: a source that sends its backlog at under 1.5 times its rate or with pauses of over 2 s, and a delay upstream of the source.

## RTMP

Frames have timestamps. A frame is as old as its delay exceeds the promptest frame's, which also covers a stalled link from the encoder.

That alone would call a stream stale for ever after a camera freezes without a jump in its timestamps, and slowly with clock drift. A real backlog grows or shrinks, so a delay that is steady for two windows of 2 s is forgotten, unless the publisher is blocking the encoder.

## Result

The three tests in `crates/gust/tests/cli/input_age.rs` (real processes) fail on 0.4.0 and pass now.
