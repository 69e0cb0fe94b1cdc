# An empty part made a viewer `live` after a gap

- **Found by:** a model audit, and reproduced by a model tester (known bugs).
- **Symptom:** After a gap in a bursty byte stream, viewers were `live` for up to 1.6 s on media that was 11 s old.
- **Cause:** As in [bug-frozen-pipe-source-stays-live](bug-frozen-pipe-source-stays-live.md).
- **Fix:** The same. The documented limit is deleted.
- **Test:** `empty_parts_of_a_byte_stream_are_not_live`, whose second case starts with an empty display.
