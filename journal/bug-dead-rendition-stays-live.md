# A rendition without bytes stayed `live`

- **Found by:** a model tester (request history).
- **Symptom:** With its transcoder killed or the audio paused, a viewer was `live` for 7 to 22 s with no output.
- **Cause:** The other renditions' bytes counted as media.
- **Fix:** `Play::has_media` judges the played rendition, and the reason is `encoder_stopped`.
- **Test:** `rendition_without_bytes_is_not_live`.
