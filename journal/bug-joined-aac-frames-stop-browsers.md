# Several raw AAC frames in one message stopped browsers

- **Found by:** A model that wrote 71 encoder inputs ([encoder-inputs.md](encoder-inputs.md)).
- **Symptom:** Chromium showed one frame, and the publisher only warned.
- **Cause:** The message became one sample with the duration of one frame. A raw frame states no length.
- **Fix:** The publisher parses AAC-LC as far as the end of each frame, which also covers the core of HE-AAC. It splits a
  message only if all of it is whole frames with the declared channels. The code lengths and band widths of the standard
  were derived from the tables of `symphonia-codec-aac` 0.5.4.
- **Cost:** Every audio frame is parsed. Other object types, which browsers cannot play anyway, and frames of 960 samples
  are not split, and keep the warning. HE-AAC was not tested, for lack of an encoder.
- **Test:** `several_raw_aac_frames_in_one_message_are_all_carried`.
- **In Chromium:** Two frames in each message played both before and after the fix (one run each), so the stop itself was
  not reproduced.
