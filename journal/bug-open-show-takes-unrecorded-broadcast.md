# A fetch of an open show included a later broadcast without a record

- **Found by:** a model tester, for closed shows. The first fix left open and interrupted ones.
- **Symptom:** the recording of a killed show had the first second of another encoder, with exit 4.
- **Cause:** a broadcast without a record counted as part of any show that was not closed.
- **Fix:** it belongs to no earlier show. Nothing of it is saved, since a receipt counts only with a record. The fetch names its sequences as following an unclosed broadcast.
- **Test:** `unclosed_show_does_not_take_a_later_broadcast_without_a_record`.
