# Geometry and colour belong in the container

## Problem

A model tester found anamorphic video squeezed in Chromium, a clip three times too wide after a change from landscape to
portrait, HDR that only `colorInfo` stated shown as SDR, and transcodes that lost sync after 24.9 days. The transmuxer read only
the coded size from each codec, and took HEVC and AV1 headers and keyframe flags as sent.

## Decision

Each codec's parser yields one `Appearance` at each keyframe: coded size, pixel aspect ratio, orientation and colour. Metadata
packets override it. It becomes `tkhd`, `pasp`, `colr`, `mdcv` and `clli`, and the manifest's displayed size. The signed bitstream is never rewritten.

## Where one track holds several shapes

ffmpeg 5.1 applies one pixel aspect ratio to a whole track, if it finds `pasp` or a track size that differs from the last sample entry's.

| Option | Finding (real processes unless marked) |
|---|---|
| `pasp` in each sample entry | Right for square pixels. By ffmpeg's rule above, wrong when the ratio itself changes, and for earlier recordings without `pasp` (not tried) |
| Refuse the change | Right everywhere, but a phone that is turned could not be exported |
| No `pasp`, and the size of the last entry | Chosen, as clip version 3. ffmpeg and mpv follow the bitstream. The Gust player plays each shape as a section. `gust export` notes that other players may scale |

A pipe never declares a ratio, since it cannot take one back. A file drops its ratio from the header at the first change.
A change of rotation has no such fallback, since ffmpeg applies the SEI message only to the picture that carries it. A file or clip refuses it.

## Transcodes

| Option | Finding |
|---|---|
| One ffmpeg for the connection | It keeps its first output size. Its MP4 index grows by 137 bytes a picture (real processes, 100,000 and 400,000 pictures): 8.9 GB in 25 days at 30 frames a second (calculated) |
| A new process at each change of `Appearance`, and every 262,144 pictures | Chosen. The index stays under 36 MB (calculated). In an open group of pictures, the few B-frames before that keyframe are lost from the transcode |
| Rotate the pixels | Rejected: a pipe that switches between the source and a transcode has one matrix. The transcode inherits the matrix instead |

## Wrong guess

The first version read the display orientation only before a picture's slices, where H.264 puts it. ffmpeg's `h264_metadata` filter
appends it after the slices in every keyframe but the first, so the rotation ended after one group of pictures.

## Guessed Opus streams

Enhanced RTMP lets `MultichannelConfig` replace the Opus header, but does not say which channels share a stream. Packets cannot show it
either, since a coupled stream may be coded as mono. The publisher assumes the layout of libopus, and warns.
