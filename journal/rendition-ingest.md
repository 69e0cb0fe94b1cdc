# Rendition ingest

## Problem

Every rendition needs fragments of the same time span, so that a viewer can switch between two parts.
Tracks differ in frame rate and B-frames, and a transcoded one arrives later than its source.

## Decisions

| Question | Choice |
|---|---|
| Who decides the cuts? | The main track. Each cut waits for the other tracks and shares its audio run with them, so a switch never repeats or loses sound |
| Comparing times | Decode time plus the track's reordering delay, which is equal at shared keyframes |
| A keyframe inside a cut | The track's run ends before it, so the next cut is a switch point |
| A late, stopped or unaligned track | It leaves the manifest with a warning, and is tried again later. Waiting would delay every viewer |
| Transcoder input | One MP4 fragment per picture, which ffmpeg 5 reads for every codec. It cannot read HEVC or AV1 from FLV |
| Processes | One for each height. It decodes the source twice, but needs no extra pipes, and one failure leaves the others running |

A browser test saw frames out of order at 90p. They were in order: at 58 kbit/s x264 left blocks of the
test's barcode stale, in 6 of 4,050 frames offline. At 200 kbit/s none was, so that is the lowest rate.

## First attempts at switching in a browser

[rendition-switching.md](rendition-switching.md) has the later figures.

Real processes: Chromium, five relays, 720p at 6 Mbit/s with 480p and 360p, and a `tbf` queue of 100 ms
on loopback with no added delay (`npm --prefix web run bench-renditions`). The machine was shared.

After a drop from 20 to 1.5 Mbit/s the viewer stayed live, but fell to audio alone, and had no picture
for 5.8 to over 10 s. Making audio a last resort, after 2 s below the rate of 360p, cut the freezes to
1.8 to 4.7 s but stalled in all eight drops, so it was reverted. A trace showed the cause: three or four
relays push the same parts, because each looks late on a full downlink.

A run of five minutes at 1.5 Mbit/s, beside the browser tests, was live throughout, but had audio alone
for 34 s. Its three drops lost the picture for 6.4 to 8.8 s, and one stalled. Full quality returned after
7.7, 8.6 and 12.8 s. Five joins took 2.9, 3.2, 3.5, 3.5 and 6.3 s, of which the verifier's download is
about 1.8 s (calculated).
