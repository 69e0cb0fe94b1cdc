# ffmpeg and mpv missed the first 10 s of an HLS rewind

**Found by** a model tester (6 of 6 runs), with no gap and exit 0.

**Cause.** A rewind listed eight segments before any request. These players ignore `EXT-X-START`, and start three segments before the end of an open playlist.

**Fix.** Until a segment of any variant is requested, an open rewind lists three. A first request beyond the first segment is a gap with `output`: `hls`.

**Test.** `hls::a_rewind_lists_three_segments_until_the_first_request_and_names_what_that_skips` in gust-media.
