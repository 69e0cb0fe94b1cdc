# Clip export

## Problem

An outsider needs a file that any player opens and that still proves its origin. C2PA signs a file's
bytes with the exporter's key, so it cannot show that the streamer signed the video.

## Options

| Option | Finding |
|---|---|
| Embed the whole recording beside a remuxed MP4 | Twice the size (calculated) |
| Put the chain in a C2PA assertion | The browser would need the c2pa crate, and fresh credentials would drop the chain |
| Use the signed payloads as the `mdat`, and keep the rest of the recording in a `uuid` box | Chosen. No media is stored twice, and the clip format does not depend on the recording format |

Checking only the samples would let an editor reorder or retime them through the `moov`. The verifier
therefore recomputes the `moov`, which makes its derivation part of the format: changing it needs a new
version.

The identity key issues the certificate of a streamer's export, so the claim needs no second signature
format. An assertion that says `streamer` under any other certificate is rejected.

## Cost

c2pa 0.90, without OpenSSL and HTTP, adds 125 crates. With every dependency optimized, a development
build took 21 CPU-minutes where it had taken 6 for the workspace, so the largest are built unoptimized.
