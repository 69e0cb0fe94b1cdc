# A transcode of one frame a second with B-frames is left out (a limit)

- **Found by:** a model tester (clients), as a lead: with `--renditions`, 2 of 12 frames and 4 s of sound were missing, with a warning.
- **Reproduced:** on real processes, with three B-frames and a keyframe every four frames. The source quality had all 20 frames and all
  its sound. The transcoded one had 15 frames and lacked 9 s of sound, with a warning and two `gap` events of two sequences each.
  With no B-frames, with two, and with three in ten frames, both qualities were complete.
- **Cause:** ffmpeg's decoder and encoder hold several pictures, and each is a second here. The rendition is then late for over 3 s, and omitted.
- **Why no fix:** a longer wait would delay every quality past the 5 s bound on live video. The source is saved whole.
- **The events named fewer sequences than the media that was missing:** a viewer had played the empty slices of the first 3 s
  before the publisher decided to omit them. A header field with the start would not help, since a played position cannot also be in a gap.
  The empty slices are signed, and mark the start themselves. A viewer of one rendition now withholds their `Play` events until media or the mark
  follows, for at most 5 s: `gap_of_an_omitted_rendition_includes_the_stall_before_it`. The HLS gateway needs those parts for its
  other variants, so its warning names the start instead.
- **Failed attempt:** waiting for the whole reordering delay, instead of at most 1.5 s, lost the same frames: 2 of 12 and 5 of 30, also with two B-frames.
- **Related:** open groups of pictures with 16 B-frames once lost 8 of 180 frames. Two such sources now keep all 180 (real processes).
