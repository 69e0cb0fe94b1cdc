# ffmpeg played HLS at the wrong pitch after a change of the AAC format

**Found by** a model tester: after a reconnect from 48 to 44.1 kHz, a tone of 1,000 Hz played as 1,088 Hz, and fell 1.9 s behind in 24 s.

**Cause.** The new `EXT-X-MAP` conforms, but ffmpeg, and so mpv, skips every `moov` after its first.

**Options.** One timescale in all maps cures only the drift. ADTS headers for every player would break those that follow the specification. An ended playlist stops a show that could go on.

**Fix.** After a change, a client whose `User-Agent` names ffmpeg or mpv gets the first format in each map, and ADTS headers, as a pipe has. Such a player under another name still plays the wrong pitch.

**Test.** `ffmpeg_keeps_pitch_and_sync_after_a_change_of_the_sample_rate`.
