# HLS froze after a raid to a channel without renditions

**Found by** a model that followed the tutorial: `mpv --hls-bitrate=min` printed "could not find corresponding trex" and froze (2 of 2 runs).

**Cause.** Every variant carried the target's only stream, so the audio-only variant gained a video track, which ffmpeg cannot follow.

**Fix.** That variant drops the video of a stream that has audio. If the target has no audio, the variant continues with silence in its last format
(`the_audio_variant_is_silent_after_a_raid_to_a_channel_without_audio`). At first it carried that target's video, and froze mpv again.

**Test.** `hls::the_audio_variant_has_no_video_after_a_raid_to_a_channel_without_renditions` in gust-media.
