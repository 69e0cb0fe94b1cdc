# Live video with WebCodecs

## Problem

From encoder to picture on one host, the player took 495 ms, against 91 ms for Media over QUIC and 27 ms for WebRTC. Shorter parts gained nothing, because
Media Source Extensions (MSE) needed a buffer of 350 ms. A trial with 150 ms gave 195 to 255 ms, and one with 80 ms stalled.

## Results

Real processes, `scripts/compare-latency`, 640x360 at 1 Mbit/s, 50 ms parts, 17 s a run, at 7dcc4dc6. Median milliseconds from the encoder's input to the picture, in three runs on
32 cores. In the second and third, other tenants of the host kept the CPUs waiting for 243 and 262 CPU-seconds.

| | Without sound | With sound |
|---|---|---|
| Gust | 14, 28, 61 | 92, 191, 355 |
| moq-relay with `@moq/watch` | 66, 71, 69 | 69, 77, 73 |
| MediaMTX, WebRTC | 44, 34, 37 | 86, 109, 82 |

The goals were 45 ms, and 91 ms with sound. The second is missed by 1 ms on a quiet host, by 23 ms against the same run's peer, and widely on a disturbed one. Of the 92 ms:

| Part | Milliseconds |
|---|---|
| Encoding, relays, verification, decoding and the wait for a refresh | 14 |
| Sound that arrives with the next picture | 34 |
| Chromium's audio output, 42, and the worklet's margin, 16, less the 32 by which the sound may follow | 26 |
| Jitter and headroom, by subtraction | 18 |

A second attempt bounds the headroom by two round trips and a frame (with 5 ms for the frame, periodic stalls still stopped the sound), since a busy machine's spikes do not double as retransmissions do, and lets the sound follow by 36 ms. On a quiet host
it gains about 5 ms (below). On a busy one it gained little, because the viewer's round trip is sampled during the join, when the page is busy: 43 ms on loopback.
What remains is a smaller audio buffer (`latencyHint`), and accepting short dropouts in exchange for delay.

Three runs of the second attempt (12aff010) on an idle 32-core AMD EPYC, alternating with 7dcc4dc6 at its default of 200 ms parts:

| | Without sound | With sound |
|---|---|---|
| Gust, 200 ms parts | 182, 184, 185 | 259, 257, 262 |
| Gust, 50 ms parts | 17, 15, 16 | 88, 89, 85 |
| Gust on MSE, 200 ms parts | 443, 407, 334 | 426, 407, 451 |
| Gust on MSE, 50 ms parts | 249, 259, 260 | 262, 295, 299 |
| moq-relay, in the runs with 50 ms | 66, 66, 66 | 67, 68, 73 |
| MediaMTX, in the same runs | 28, 27, 43 | 77, 67, 76 |

That is under the 91 ms that Media over QUIC took when the goal was set, but 12 to 21 ms behind it in the same run. The wait for the next picture, 34 ms, is the largest part that is Gust's own.

With `--lossy`, 60 s a run, two runs each at the same time on a busy host. The old player is 8f5a90da with 200 ms parts:

| | Old: median ms, freezes | New |
|---|---|---|
| Without sound | 652, none; 745, none | 311, none; 386, none |
| With sound | 662, one of 349 ms; 1,016, two of 272 and 401 ms | 494, none; 493, one of 190 ms |

MSE with its derived buffer and 50 ms parts took 301 ms, in one run on the busy host.

## Decisions

**Replays stay on MSE.** They need seeking, read-ahead and exact pauses, which the video element has and the tests cover. Both renderers report to one
log of fragments, which owns gaps and freshness.

**The worker decodes and times, and the page draws.** An `OffscreenCanvas` would keep the picture moving while the page is blocked, but the sockets and the verifier
are on the page, so with a buffer near zero nothing would arrive anyway. Drawing on the page makes "this frame is on screen" and "no frame after
a revocation" synchronous. The offscreen design was not built.

**The wall clock is the master, and the sound follows it.** An audio master would need a second clock for silence, stills and muting. The worklet gets
a target position, and splices at a matching waveform when it is 7 ms off. The same code fades at an underrun and cross-fades at a jump.

**Jitter is the rise above the earlier minimum.** The spread of a window counts a join's backlog as seconds of jitter. A backlog only ever falls, so it needs no special case.

**The decoder's delay is measured apart from arrival.** Timing the decoded pictures would let a slow decoder move the clock, and the queue would grow
without bound. The clock follows the decode time at arrival, plus the lowest delay of the last 16 pictures. That also covers B-frames, and decoders that hold pictures back.

**The MSE adapter is not reused.** It holds a picture until its B-frames arrive, moves pictures up to 100 ms, and adds repeats and silence. Only its H.264 entry repair is shared.

**Any failure falls back to MSE for good.** One rule covers unsupported codecs, corrupt streams, reclaimed decoders, HDR and channel layouts that Web Audio would cut. The test fixture fails
on a fallback, or the suite could pass on MSE unnoticed.

**A silent audio element runs beside Web Audio.** Only an element reports the autoplay policy, gets lock-screen controls and is paused for a call.
Picture-in-picture joins again with MSE, since a canvas stream was expected to stop in a hidden tab (not tried).

## The buffer

| Rule | Result |
|---|---|
| One margin for picture and sound: jitter, plus headroom, less 30 ms | 135 ms without sound on a busy host. Two spikes of 60 ms held 120 ms of buffer for 20 s |
| A rare late picture may be 100 ms late, and a usual one 30 ms. Chosen | 21 ms on the same host |
| Headroom of the jitter less 30 ms | One stall of the sound in 20 simulated minutes, at a second retransmission |
| Headroom of all the jitter from 120 ms on. Chosen | None |

Sound has no such tolerance, since every late frame is a dropout. On a host with scheduling spikes of over 100 ms it therefore buffers 150 to 300 ms, where Media over
QUIC's player stayed at 69 ms. We did not measure what that did to its sound.

## Failures and wrong guesses

- **WebKitGTK 2.50 crashes** with `free(): invalid pointer` once sound is decoded, and plays video alone. A page cannot recover from that, and Safari is untested, so WebKit uses MSE.
- The kernel has no `netem`. The lossy path is a TUN device with a forwarder, so TCP's recovery is still the real one.
- "After audio, auto plays no video for 60 s" ([seen before](browser-tests-under-load.md)) occurred again at a load average of 200. We blamed a step up to an omitted rendition, but those leave the manifest.
  The real mistake was that a viewer who leaves a manual choice of audio had to earn video by probing, which a busy machine defeats. It now starts from the lowest video.
- **A replay read the whole show ahead within 2.5 s,** up to 4 MiB. Each time the buffer fell below its limit, the verifier resumed, queued three segments and fetched three more,
  while the page took one fragment. A test that expected a stall passed only if it killed the relays in time. The page now refills in steps of 4 s.
- Tests of renditions failed when a busy machine starved the transcoders, whose renditions the publisher then rightly omits. Most now send encoded tracks.

## Download size

The new code added 23 KB of script and 6 KB of WebAssembly to 466 KB, against a limit of 500.

| Change | Saved |
|---|---|
| No panic locations, and xz with `lc=4` | 6 KB |
| The standard library rebuilt with `optimize_for_size` and `panic=immediate-abort`, and a constant for the captions' empty screen, whose `Default` had compiled to most of 29 KB of code | 39 KB more |
