# Video whose timestamps were all 0 drifted from the audio

- **Found by:** A model that wrote 71 encoder inputs ([encoder-inputs.md](encoder-inputs.md)).
- **Symptom:** It was 1.6 s out of sync after 10 s, with a warning.
- **Cause:** Each picture lasted 28 ms, whatever the frame rate.
- **Fix:** Such pictures follow the time of the audio that arrives beside them, or else their arrival. Steps stay within an
  eighth of their mean, so that B-frames keep their order.
- **Cost:** Timestamps that stop later in a stream are taken for a coarse clock for 1.5 s.
- **Test:** `video_needs_no_timestamps`.
