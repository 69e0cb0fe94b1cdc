# ffmpeg presented the late video of a clip early by its reordering delay

**Found** by a model tester: 67 ms at 30 pictures a second, and 400 ms at 5.

**Cause.** The edit started at the first decode time, and ffmpeg presents the first picture at the start of its edit.

**Fix.** Clip version 4 starts the edit at that picture's presentation. Only clips whose edit differs get that version, and earlier releases refuse them by its number.

**Test.** `ffmpeg_presents_late_video_of_a_clip_in_sync`.
