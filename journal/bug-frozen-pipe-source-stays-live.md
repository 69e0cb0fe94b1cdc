# A frozen pipe source stayed `live`

- **Found by:** a model tester (history).
- **Symptom:** With ffmpeg stopped, viewers stayed `live` for the whole 35 s, and a new one was `live` with 0 bytes.
- **Cause:** The publisher signs empty parts with the current time. The viewer ignored them only if they had a codec
  init, which a byte stream lacks.
- **Fix:** No empty part counts as displayed. Cost: a byte stream that is idle for 5 s is `stalled`.
- **Attempts:** Two random simulations then failed P5a, because the checker made the same mistake: it took its
  playback delay from an empty part. It now displays only media. Fixtures that used empty parts as media got a byte
  each.
- **Test:** `empty_parts_of_a_byte_stream_are_not_live`.
