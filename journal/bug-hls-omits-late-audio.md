# HLS omitted audio that started between keyframes, and lacked a track at some starts

**Found** by a model tester, with public samples and generated streams.

| Input | Cause | Fix |
|---|---|---|
| Audio starts between keyframes | A new map needs a keyframe, so the audio waited for one | The segment with the last keyframe gets the new map, if it is still being filled |
| MPEG-TS with B-frames and a still or 1 picture a second | The audio starts seconds after the first decode time, so the first fragment had only video. A pipe lost Opus | That fragment waits for 1 s beyond the first presentation time |
| MPEG-TS that starts between keyframes | The first fragment had only audio | It waits up to 5 s for the keyframe |

**Tests.** `audio_that_starts_between_keyframes_is_served_whole`, `slow_reordered_video_and_a_start_between_keyframes_have_one_set_of_tracks`.

**Open.** Over 2.5 s after a keyframe that segment has been listed, and the audio still waits
(`known_issue_audio_that_starts_in_a_long_group_of_pictures_waits_for_a_keyframe`). A silent track in every stream without audio would cover only AAC of the same format.

Two other differences in the samples were no faults. A deliberately invalid slice is carried byte for byte but for its trailing zeros, and the decoder reads past its
end. Opus with holes has the same times in HLS as in a clip, and HLS fills the longer holes with silence, which a comparison by hashes can pair with the wrong packets.
