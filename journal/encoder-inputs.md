# Encoder inputs

## Problem

Fifteen inputs modelled on real encoders were damaged or refused by 0.4.0, mostly without a message.
They had three causes. The transmuxer took an FLV message for a frame and its flag for a keyframe. It
timed both tracks with one clock. And a browser stops as soon as one declared track has no sample.

## Decisions

| Question | Options | Choice |
|---|---|---|
| What is a frame? | Patch each input; or parse NAL units | Parse. A sequence header is just more NAL units, which removed the special cases for in-band, late and repeated parameter sets |
| Reading the resolution | `h264-reader` rejects a whole SPS for a bad tail | Read only up to the cropping fields |
| Different time bases, or one track sent late? | Compare current timestamps; or the first one with the range that the other track has covered | The range. Comparing current timestamps would shift a track that is merely 4 s behind in the interleaving |
| Missing audio, still pictures | Fill in at the publisher; or in the player | In the player, so that signed media and files hold exactly the encoder's frames, and old recordings gain too |
| A track that starts late | Wait for it; announce it with a second `moov`; or rewrite the header | Wait 1 s, then rewrite a file's header in reserved space. ffmpeg ignores a second `moov`. A pipe cannot be rewritten, so it omits the track and says so |
| A new AAC configuration in a file | A second track; or ADTS headers in the samples | ADTS. It is outside the MP4 specification, but ffmpeg follows it and a second track is not played. `gust export` uses a second sample entry |

## Experiments (Chromium 156, real processes)

- Marking a still picture by a 400 ms duration made a 20.02 s recording 20.41 s long when the encoder
  idled before it closed. It is now a sample flag, and only the browser gets the long duration.
- 5.1(side): Chromium refuses channel configuration 0. Naming layout 6 and repeating the program config
  element in each frame plays, and ffmpeg decodes identical samples.
- Intra refresh: no frame for a late joiner. A recovery point with a count of 0, or a leading IDR
  picture, each gave 84 frames in 2.5 s. The recovery point is nine constant bytes, so it was chosen.
- Open GOP: dropping the leading pictures plays without B-pyramid. With it, a later picture fails to
  decode, even after a leading IDR picture. The player now removes the operations that release pictures
  from before the join, and it plays.
- A still picture of 8 s with B-frames stalled for 0.8 s: the picture on display is not the last in
  decode order, and only that one can be extended. The player now repeats the picture with skipped
  macroblocks, and stays live.
- hls.js joining 14 s into a 25 s group of pictures showed 8 to 32 frames in 36 s. With `EXT-X-START`
  at a keyframe and a playlist that reaches back to it, 364.

## Inputs that the design had not seen

A model wrote 71 further inputs of 10 s each and sent them to real processes. For each, the files of
`gust watch`, `gust verify --output` and `gust export` were compared with the source by frame hash and
time. Of these, 62 matched within 70 ms. Chromium then played 36 of the inputs, and stayed live in 33.

| Input | First result | Now |
|---|---|---|
| Audio whose timestamps are all 0 | 1.3 s out of sync, no warning | In sync |
| A sequence header of version 0, or sent as a frame | No video, with a warning | Carried |
| Two pictures in a message | Half the frames, as from ffmpeg's decoder; no warning | A warning. The second has no timestamp |
| Several raw AAC frames in a message | Files match; Chromium shows one frame; no warning | A warning. Splitting them needs a full AAC parser |
| Video whose timestamps are all 0 | 1.6 s out of sync, with a warning | The same |
| A step of +2 s or -0.8 s in the timestamps (three inputs) | Every frame, at the stated times | The same: a step is not distinguishable from a pause |
| One picture at time 0, then a distant clock, with B-frames | 299 of 300 frames | Carried. The step after the first picture was assumed to be 1 ms, which gave two pictures one presentation time |
| Video sent 3 s after its audio | Files match; Chromium decodes 82 frames and stalls | The same |

The original still picture, sent by ffmpeg without `-max_interleave_delta`, stalls the player for 4 s:
ffmpeg sends nothing in that time. The streamer is told which option to add.
