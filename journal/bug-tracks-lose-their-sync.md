# A still, a playlist or a loss shifted one track

- **Found by** a model tester, on real processes: video ended 3 to 8 s from its sound, and `gust publish` exited 0.
- **Triggers:** a still or an audio pause through which the encoder held a frame; a playlist with a file that lacks a track; 3.2 s of lost WHIP packets.
- **Cause:** each track judged its own steps, against the time since its own last frame, and got its own offset.
- **Fix:** [one timeline](one-timeline.md).
- **Tests:** `the_offset_between_the_tracks_survives_pauses_losses_wraps_and_joins`, `a_picture_that_is_held_through_a_still_does_not_shift_the_video`
  and `a_track_that_returns_after_a_stream_without_it_is_in_sync`.
- **Cost:** frames wait for up to 1 s after a step in their timestamps. A forward step of one track by 3 to 60 s is now published as stated.
