# Review against the specifications

**Problem.** Gust implements parts of several protocols itself, and its tests use only the peers at
hand: ffmpeg, Chromium and rustls. The code was therefore read a second time, beside the sources of
rtmp-rs, mp4-atom and rustls and the clauses cited below. It was not a clause-by-clause conformance
audit, and the MP4 boxes were not compared with the text of ISO/IEC 14496-12.

## Mismatches that were fixed

| Area | Finding | Effect |
|---|---|---|
| Fragmented MP4 | Output was recognized as video only at a keyframe | A rewind or an extracted recording that began between keyframes wrote fragments before the init |
| Fragmented MP4 | The signed discontinuity flag was ignored; only a backward step started a new run | An encoder restart with later timestamps left a hole in the timeline |
| Fragmented MP4 | The splicer kept an entry for every track ID that it had seen | A streamer could grow a viewer's memory without bound |
| RTMP 5.4.1, 7.1.6 | A chunk size of 0 was accepted, and aggregate messages were skipped | Media was lost silently. Both are now refused by name |
| fsync(2) | A newly created directory's own entry was not synced | Power loss could take a key whose creation had been reported |
| RFC 8446 5.2 | A bad record closed the connection without an alert, and the outer type was not checked | The peer got no reason |
| rustls | It limits consecutive key updates and empty records to 32; the record layer did not | CPU cost that the message rate limit did not see |
| RFC 6455 4.2.1, 5.4 | The key's length and the order of fragments were not checked | Invalid clients were accepted |
| RFC 8737 4 | An `acme-tls/1` connection was then served as a WebSocket | That protocol carries no application data |
| Browser | Revocations and proofs lasted only as long as the page | After a reload, malicious relays could serve a revoked key. They are now in local storage |

## Deviations that remain

- RFC 8216 4.3.3.1: fragments are never split, so video without audio at under one frame in 2.5 s
  yields a segment above the target duration.
- RFC 8216 6.2.2: a revocation withdraws segments at once, on purpose.
- RTMP 7.2.1.1: the server announces no acknowledgement window. ffmpeg does not need one.
- rtmp-rs 0.6 omits the extended timestamp from some continuation chunks that it encodes. The server
  sends only timestamp 0, so it is unaffected.

## The log format

A 50-line Python verifier, written from `docs/log-format.md` before reading the Rust code, reproduced
the 11 record hashes and signatures, the five part results, the proof file, the nonce path and the
rank order of `docs/log-vectors.json`. It needed one guess: whether the "SplitMix64 finalizer"
includes the increment. A comparison with the code then showed that the page omitted three field
limits, the rounding of scores and the construction of the nonce tree, and that no vector tested
the strict signature rule. All were added.

## The changes after 0.2.0

These were checked by reading.

| Assumption | Checked against | Result |
|---|---|---|
| Cached public keys keep the strict Ed25519 rule | `verifying.rs` of ed25519-dalek 3.0.0 | Holds. `as_bytes` returns the encoding that was supplied, a hit compares all 32 bytes, and a key of small order is never cached |
| The identity key's delegation to itself, with serial `2^64 - 2`, changes no floor or later serial | The handlers of freshness statements | Holds. Its floor is 0, a statement's serial is only compared with the floor, and serials are learned only from headers. 0.2.0 relays and viewers accepted it in real runs |
| An unverified proof cannot displace a valid one | The catch-up and the record set | Holds. It is verified before it is stored or sent, and only proofs below the floor are postponed. A forged one can delay the pull of another cleared proof until the postponed ones are verified |
| A renamed recording is saved | fsync(2) | Failed: neither files nor directories were synced, so power loss could empty a recording that had replaced another. Fixed |
| An empty output directory can be replaced | rename(2) | Failed for a mount point, after the whole download. Fixed |

## The protocols of 0.6.0

The ingest code was read beside the working group's text of WHIP and the SRT draft, and the relay's beside the draft of WebTransport over HTTP/3 and
the sources of `wtransport` and `rustls-acme`. The text of ISO/IEC 13818-1 was not at hand, so MPEG-TS was read without it and tried with ffmpeg's muxer.

| Area | Mismatch that was fixed | Effect |
|---|---|---|
| SRT, handshake extension | `srt-protocol` swaps the receiver's and the sender's delay, and replies with its own settings instead of the larger value | libsrt kept a packet for 1 s instead of 3, so a short outage lost video |
| MPEG-TS | Private data without a label, and DTS, counted as subtitles | AV1, VP9, PCM or DTS from ffmpeg 5 gave a show without picture or sound, and no message |
| RFC 9725 4.2 | The answer to a `sendrecv` offer was `sendrecv` | It announced media that never comes |

Reading missed the first: the code set the option that the library documents. An audit with a 2 s outage found it, and the test now asserts the bytes on the wire.
The earlier tests dropped single packets, which are repeated within a round trip.

Deviations that remain:

- WHIP is served without HTTPS. It has no trickle ICE or ICE restart, which are optional, and requires a direction in each section of an offer.
  Of several tracks of one kind it carries the first with a warning, where the RFC refuses the offer.
- WebTransport uses the settings of the earlier draft that Chromium and Firefox speak. Every `Origin` is admitted, since any page may embed the player.
- ACME has only the TLS-ALPN-01 challenge, and renews at two thirds of the lifetime without asking for renewal information.
- MPEG-TS: a discontinuity that is declared in a packet without a payload counts as a loss, and costs the pictures until the next keyframe.

ffmpeg 9's "Failed to read response from DELETE" is not caused by Gust's response. A proxy replaced that with five other valid ones (empty, with a body, chunked,
204, and ended by a close), and ffmpeg printed it each time.
