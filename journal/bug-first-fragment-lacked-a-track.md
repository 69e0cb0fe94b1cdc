# The first fragment lacked a track that the encoder had sent

**Found by** a model tester, with a show that opens on a still, and with sources of under three pictures a second.

**Symptoms.** ffmpeg on `--hls` stopped after the first segment, with exit 0. Over SRT, `gust watch | ffmpeg` was 4.9 s out of sync for good.

**Cause.** Players keep the tracks of their first initialization segment. The fragmenter cut the first audio and kept the only picture back. The MPEG-TS demultiplexer yields a still's picture only after a second of audio, so a pipe had written placeholders by then. The late picture got a composition offset of minus several seconds, and ffmpeg adds the most negative one to every later picture.

**Fix.** The first fragment keeps a pending first picture, waits for a sample of each track and not only for its configuration, and spans the keyframes of all-intra video. The demultiplexer holds audio behind the first picture. A picture that overlaps its placeholder is presented late.

**Failed.** Letting the first fragment span any keyframe hid the second one of a stream without audio, which two tests noticed. A longer wait for the second track would delay every stream that has one.

**Cost.** After an opening still in MPEG-TS, the first audio leaves with the picture, about a second late.

**Tests.** `gust-ingest/tests/ingest/first_fragment.rs`.
