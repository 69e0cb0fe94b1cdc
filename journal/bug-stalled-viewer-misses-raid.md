# A stalled viewer rejected a raid

- **Found by:** a model tester (history).
- **Symptom:** After a pause of 6 s, up to 7 of 20 viewers rejected the notice as replayed.
- **Cause:** A notice needed a fresh head, but is read before the headers that follow it.
- **Fix:** The notice is compared with the estimate of the publisher's clock, with the same limit of 10 sequences.
- **Test:** `notice_that_is_read_before_newer_headers_is_followed`.
