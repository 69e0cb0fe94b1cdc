# HLS segments exceeded the target duration

- **Found by:** a model's [review of the specifications](specification-review.md).
- **Symptom:** A still picture without audio gave one segment of its whole length, against RFC 8216 section 4.3.3.1.
- **Cause:** The gateway never split a fragment.
- **Fix:** It splits by time, and keeps every timestamp. A piece without samples states only a decode time. A rewind's
  playlist keeps the segments that no player has requested, since one fragment can now add 25.
- **Cost:** Players receive segments without samples. Only ffmpeg was tested with them.
- **Test:** `still_pictures_without_audio_keep_their_times_within_the_target_duration`.
- **No fix:** Section 3 recommends a keyframe in each segment. The target duration must bound every segment and must
  never change (section 6.2.1), and the first playlist is served before the longest keyframe interval is known. Any
  target can therefore be exceeded, and only encoding the signed video again would add a keyframe.
