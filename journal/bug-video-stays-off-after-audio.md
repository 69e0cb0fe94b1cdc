# The picture did not return after "audio"

- **Found by:** a model tester (browser).
- **Symptom:** After choosing "audio" and then "720p", the player stayed on audio for minutes.
- **Cause:** The adaptation took the pending switch for its own step up, and cancelled it because the measured rate
  was that of the audio.
- **Fix:** `cancel_switch` keeps a switch that the choice requires.
- **Test:** `choice_of_video_after_audio_is_not_cancelled_by_the_low_delivery_rate`.
