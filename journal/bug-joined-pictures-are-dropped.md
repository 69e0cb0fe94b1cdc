# Several pictures in one message lost all but the first

- **Found by:** A model that wrote 71 encoder inputs ([encoder-inputs.md](encoder-inputs.md)).
- **Symptom:** Two pictures in each message played at half the frame rate, with a warning.
- **Cause:** A message became one sample, since only its first picture has a timestamp.
- **Fix:** The message is split at the first slice of each frame. The next timestamp gives the frame duration, and the
  picture order counts give the presentation times.
- **Cost:** Such a message waits for the next, for at most 400 ms. One of over 128 frames is refused. HEVC and AV1 are not
  split.
- **Test:** `several_pictures_in_one_message_are_all_carried`.
