# Browser player

## Problem

The browser must verify exactly as other clients do, show a picture within 1 s of opening a link, and
stay within 0.8 s of RTMP arrival. It runs the Rust viewer as wasm; TypeScript does only I/O and
playback.

## Latency

Real processes on loopback: five relays, 720p at 2 Mbit/s, 2 s keyframes, B-frames, the dev profile
and headless Chromium without a GPU. The 32-core machine was shared, at a load average of 49 to 67.
Each row is one run of `npm --prefix web run bench -- 60 PART`, with ten cold joins, taken before
steps 4 to 6 below.

| Part | Link to first picture, p50 / max | RTMP arrival to display, p50 / p99 / max | Underruns |
|---|---|---|---|
| 200 ms | 434 / 503 ms | 464 / 1,349 / 2,345 ms | 0 |
| 100 ms | 580 / 738 ms | 416 / 1,313 / 2,436 ms | 0 |

The finished player, at a load average of about 7, gave 295 / 919 ms and 501 / 1,135 / 1,270 ms with
no underrun, so the busy machine does not explain the p99.

An earlier 200 ms run, with catch-up limited to 1.1 times real speed, gave 588 / 824 ms and
735 / 1,499 / 2,320 ms with one underrun. A run made between steps 4 and 6 gave 497 / 960 ms and
467 / 1,067 / 1,831 ms. The median meets the goal and p99 does not. Shorter parts
gain little, because the 0.35 s buffer target dominates.

## Joining without a stale frame

A joiner receives everything since the last keyframe, up to 8.3 s, and must show only its end.

1. Append, then seek: the old keyframe flashed.
2. Seek before appending, after 30 ms without a fragment: the worst frame was still 2.3 s old.
3. Scale that silence with the fragment's lag: no better.
4. Compare each fragment with the signed head instead of timing arrivals: 5 of 6 joins were stale. A
   trace showed the correct seek target, so blaming the timing was a wrong guess. Chromium paints
   media near time zero before it applies a pending seek. Waiting for metadata first left 12 of 18.
5. Offset the element's timeline by 2 s: 4 of 18, now frames from the middle of a slow decode.
6. Also keep the element invisible until a frame at the start position is presented.
7. Make the whole timeline seekable, start 0.15 s ahead, and remove step 6. Chosen.

The tail of the latency was all in the first 2 s of joins. We guessed at slow decoding, and started
0.3 s ahead with the first picture held: p99 983 ms, against 960 ms before. An event trace then showed
the seek finishing within 200 ms, and the first visible frame up to 850 ms after `playing`. Browsers
clamp a seek to the media appended so far, so the player had been playing its backlog, hidden by step
6. The "slow decode" of step 5 was the same fault. `setLiveSeekableRange` alone cut the worst frame
from 1,098 to 823 ms.

With step 7, three runs at a load average of 42 to 51, with no underrun:

| Link to first picture, p50 / max | RTMP arrival to display, p50 / p99 / max |
|---|---|
| 397 / 530 ms | 606 / 655 / 783 ms |
| 336 / 415 ms | 479 / 629 / 672 ms |
| 380 / 453 ms | 592 / 626 / 648 ms |

A session settles near either 480 or 600 ms, and the median is that of the one long session. The
controller's tolerance allows both; why some settle at the upper end was not diagnosed.

## Staleness of the committed build

Comparing a rebuild would need one exact wasm toolchain in CI. `scripts/build-web --check` instead
compares hashes of the sources and outputs, and the dependency versions, with a manifest. It works in
any clone, but does not prove that the outputs came from those sources. [A rebuild does](bug-player-build-not-pinned.md).

## State model

"Stalled" stood for every cause, and the timeline was derived from the clock. The player now derives
one state, in one function, from the viewer's state and reason, the user's intent (live or a target
time) and whether the picture advances. The timeline is the range that relays store. A seek restarts
the session at the keyframe before its target, and again before an outage that contains it.

## Download size

The verifier had grown to 919 KB. Stored with gzip it is 357 KB, and 327 KB at `opt-level = "z"`. The
player decompresses it, because many static servers do not compress wasm.

With records, the cursor and version 3 recordings it reached 1,277 KB, and the page's files together 530 KB against a limit of 500.

| Option | Verifier | Added script | Decompression in Node, busy machine |
|---|---|---|---|
| zopfli | 476 KB | | 60 ms |
| `wasm-opt -Oz` (Binaryen 134), then zopfli | 472 KB | | |
| zstd -19, with fzstd | 426 KB | 8 KB | 80 to 125 ms |
| xz, with xz-decompress | 389 KB | 20 KB | 130 ms |

Real Chromium and five relays on three cores, seven alternating loads each, with the page's download throttled. Median and range of the time to the first picture:

| Download | zopfli | xz |
|---|---|---|
| Unlimited | 508 ms (422 to 584) | 596 ms (475 to 674) |
| 10 Mbit/s | 914 ms (823 to 951) | 882 ms (770 to 956) |
| 2 Mbit/s | 2,820 ms (2,751 to 2,913) | 2,310 ms (2,265 to 2,713) |

So xz costs about 70 ms of CPU, which a load from the cache pays too, and wins below about 20 Mbit/s.

The guess that `wasm-opt` would give 10% was wrong: it removes 7% of the code and 1% of the download. We took xz, whose decoder is
a stream and so runs during the download. `scripts/build-web` now fails above the limit. Not built: a second module for the
file verifier, about 100 KB of code, since every embedding would have to copy a third file. The largest remaining items that a
player does not need are the decoders of relay-only messages and the many instances of sorting and B-trees.

At 497 KB, with a verifier of 383,080 bytes, these were tried, each by itself:

| Option | Verifier, bytes | Taken |
|---|---|---|
| Encode a frame without measuring it first, which linked every serializer twice | 378,764 | Yes |
| Omit the four protocols that no viewer speaks | 7,700 fewer | Yes |
| `wasm-opt -Oz -ocimfs=0 --merge-similar-functions` | 379,964 | No: a further tool for 0.8% |
| LLVM's inlining thresholds at 0 | 381,188 | No: it would slow verification |
| `-Zinline-mir=no -Zlocation-detail=none` | 383,020 | No |

At 494 KB, with a verifier of 380,236 bytes, a profile showed no large item that a player does not need: the viewer's session has 10% of the code, and
B-trees 6%. What was left was to compress better. Binaryen 134, without inlining of single callers and with the functions sorted by name:

| Option | Verifier, bytes | Taken |
|---|---|---|
| Only the sorting by name | 377,108 | Yes |
| Sorting by use, which shortens the calls | 382,480 | No |
| `-Oz --merge-similar-functions` | 372,444 | Yes |
| With `--flatten --rereloop`, and `-Oz` twice | 369,952 | Yes |
| With `--low-memory-unused` | 367,144 | Yes |
| `--gufa` | 130 fewer | No |
| SIMD in every crate, and `-Zfmt-debug=shallow` | 1,080 fewer | No |

A minified style sheet and template save another 2,374 bytes. Verifying a recording of 6.4 MB in Node took 202 to 239 ms of CPU before and 200 to 242 ms after
(six alternating runs each). The build takes 40 s longer, and Binaryen adds 110 MB to `node_modules`.

## Firefox

- A picture that lasts an hour, which lets Chromium play audio under a still picture, froze Firefox for
  good. Only Chromium gets it.
- Frames 212 to 217 of the test clip were corrupt in every run, and intact from a file. A first guess,
  a 1 ms overlap of rounded durations, changed nothing. The fragment before them ended with a P-frame
  whose B-frames came in the next append. Holding that frame back until they arrive removed the fault.
