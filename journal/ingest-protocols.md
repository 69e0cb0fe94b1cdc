# Ingest protocols

## Problem

Gust took only plain RTMP. The transmuxer's input was the FLV tag, and the RTMP connection owned the transcoders and the
rules for a stop, so every further protocol would have had to imitate FLV and copy those rules. A pipe was carried as
bytes, so the first documented example did not play in a browser. Parts are to close as their frames arrive, so no route
may add a buffer.

## The interface

`Frame` is codec data with a track, a millisecond timestamp and `follows_loss`. A protocol implements `FrameSource`:
read frames, request a keyframe, close. One pipeline does the rest.

- It is pulled, and is no channel. RTMP and pipes keep their back-pressure, and a stopped source is known to be empty
  from one poll. With a channel in between, a descheduled reader would look like a silent encoder.
- SRT and WHIP must run timers while the publisher is paused, so they share one queue of 60 MiB that drops and marks.
- After a loss, video is skipped to the next keyframe, and then the leading pictures of an open group. Browsers stop at
  a decoding error, so passing damaged pictures on, as SRT receivers usually do, is worse than a freeze.
- The timeline guessed that tracks which start over 1 s apart have different bases. In MPEG-TS that is wrong, since a
  multiplexer may send video seconds early, so a source can declare a shared clock.

## Delay and CPU (real processes)

`benches/protocols.rs`: ffmpeg copies 6 Mbit/s of 720p video over loopback, 400 pictures a run, on three cores of a
machine with a load of 40 to 80. The p99 was 4 to 9 ms for every route, which is scheduling.

| Route | Median ms | CPU ms/s | Runs |
|---|---|---|---|
| RTMP | 0.40-0.49 | 5.2-6.2 | 4 |
| RTMPS | 0.55 | 7.8 | 1 |
| FLV pipe | 0.28 | 4.7 | 1 |
| MPEG-TS pipe | 0.40 | 6.2 | 1 |
| The same, ending a picture only at the next one | **40.3** | 5.2 | 1 |
| SRT, with a 10 ms timer throughout | 0.55-0.65 | 13.0-14.0 | 3, alternating |
| SRT, with the timer resting between frames | 0.65-0.75 | 11.3-12.0 | 3, alternating |
| WHIP (ffmpeg 9) | 0.94-1.06 | 14.4-16.8 | 3 |

The profile of SRT and WHIP is flat, and follows the wake-up for each datagram. Sleeping to batch them would add
up to a millisecond to save under 1% of a core, and was not built.

## MPEG-TS

A video PES packet states no length, so only the next picture proves its end: a frame interval of delay. A multiplexer
must stuff the last transport packet, but may stuff any. Stuffing therefore ends a picture only after eight pictures
in which it did, and never again once data has followed it. A picture that fills its last packet exactly, one in 184,
still waits. A multiplexer that first stuffs inside a NAL unit late in a stream costs one damaged picture.

That guess [was removed](bug-mpegts-guesses-picture-ends.md).

The demultiplexer is our own because it needs the stuffing. No library was tried.

## SRT

**The frames lost at the close are lost by the sender.** A proxy counted the distinct payload bytes from ffmpeg 5.1, in
eight runs each. By default, the last 376 to 1,692 bytes never reached the wire: libsrt does not linger in live mode. With
`linger=3`, none was missing. libsrt as the receiver lost 51,512 bytes without it, since it also discards its
latency buffer, so switching libraries would have been worse. The printed URL has `linger=3`, and a last picture
that may be cut is dropped.

srt-tokio holds each packet for the latency, 120 ms by default (read, not measured). We drive its state machines from
`srt-protocol` instead, and take each packet once its predecessors are there. Latency then costs nothing without a
loss, so it can be 3 s: with 10% loss each way and a 50 ms round trip, 300 of 300 pictures arrive.

- The library's own late drop also discards packets that have arrived, and it accepts plain data on an encrypted
  connection. The session gives up holes itself, and drops such data.
- The first version kept each hole until its deadline, so a recovered one counted against the buffer. Acknowledgements
  now retire them.
- Not negotiating the late drop would make SRT lossless, like TCP. Some senders are said to require it, so it stays.

## WHIP

ICE lite answers with the address that the HTTP request reached, so a wildcard needs no list of interfaces.

- RTP bases are random, and a browser's first sender reports take seconds. Waiting would delay the start, and a jump in
  audio is audible, so tracks start aligned by arrival and the video slews by at most 10%. Video sent 300 ms late ends
  within 10 ms. A flash and a tone from ffmpeg 9 kept their offset within 4 ms.
- str0m's defaults accept the orientation extension, which would leave a phone's picture sideways, and do not ask
  for stereo. Both were found by reading, and no phone was tried.
- ffmpeg 9 logs "Failed to read response from DELETE", although the session ends and it exits 0. An empty body was a
  wrong guess: it [does so for any response](specification-review.md#the-protocols-of-060).

## Checks (real processes)

A viewer's file had 300 of 300 pictures and all sound by RTMP, RTMPS, SRT, and WHIP from both ffmpeg 9 and Chromium.
Chromium's player reached the last picture each time, and presented 290 to 300 of them on the busy machine. The 290 was
with ffmpeg 9, which starts with a burst. OBS was not run on the new routes.

Fuzzing found nothing: `container` 2.2 million runs, `srt_datagram` 420,000, `whip_request` 96,000, `flv_tag` 2.5 million
and `rtmp_session` 1.0 million. WebRTC's media path is not fuzzed here.

The 38 new crates take about 265 s of CPU time in the test profile, or 8 s on 32 cores (extrapolated).
