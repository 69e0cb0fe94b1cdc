# ffmpeg played HLS at the wrong pitch after a change of the AAC format

**Found by** a model tester: after a reconnect from 48 to 44.1 kHz, a tone of 1,000 Hz played as 1,088 Hz, and fell 1.9 s behind in 24 s.

**Cause.** The new `EXT-X-MAP` conforms, but ffmpeg, and so mpv, skips every `moov` after its first.

**Options.** One timescale in all maps cures only the drift. ADTS headers for every player would break those that follow the specification. An ended playlist stops a show that could go on.

**Fix.** After a change, a client whose `User-Agent` names ffmpeg or mpv gets its first format in each map, and ADTS headers, as a pipe has. Such a player under another name still plays the wrong pitch.

The first version used the gateway's first format. A second model tester showed that a player which joined after the change then copied the audio at the wrong pitch. A cookie
with the first map now states each player's format. A player that drops it gets the conforming stream.

**Tests.** `ffmpeg_keeps_pitch_and_sync_after_a_change_of_the_sample_rate`, `ffmpeg_that_joins_after_a_change_of_the_sample_rate_gets_the_new_format`.
