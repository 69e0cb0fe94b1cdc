# A changed AAC format puts ADTS headers into MP4 samples

A finished file is now [rewritten](one-header-for-files-and-pipes.md). What follows still holds for pipes.

- **Found by:** A model that compared the output with the specifications.
- **Symptom:** After the sample rate or channels change, the fragmented MP4 of `gust watch` and `gust verify` is outside
  ISO/IEC 14496-14. ffmpeg decodes all of it. HLS, the browser player and `gust export` conform.
- **Attempt:** A file with a second sample entry, selected by `sample_description_index` in `tfhd`, is what the
  specification asks for. ffmpeg 5.1 ignored the index, and failed on all 48 frames after the change. It also ignores a
  second `moov`, and does not play a second track.
- **Second attempt:** The same form, built by a script, in ffmpeg 5.1 and 9.0.2, from a file and a pipe. Both ignore the index. After
  44.1 kHz mono, they fail on every frame of 5.1 channels, lose 41 of 45 frames at 22.05 kHz, and decode 48 kHz at the wrong rate.
- **Why no fix:** Each conforming form loses the audio in the players that these outputs are for, and a pipe cannot rewrite
  its header at all.
- **Also considered:** Rewriting a finished file as an unfragmented movie, where ffmpeg does follow the sample entries. The output is
  documented as fragmented and readable while it grows, and `gust export` already writes that form.
