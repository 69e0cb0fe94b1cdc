# A rewind took the highest rendition on any link

- **Found by:** a model tester, on real processes behind a shaped link.
- **Symptom:** A pipe with `--from` fell ever further behind on 3 Mbit/s, with renditions of 6 and 0.31 Mbit/s.
- **Cause:** The adaptation measured only live delivery.
- **Fix:** The fetch measures its rate while a download is pending. The rewind moves to the highest video rendition that
  fits, at a keyframe and without a gap. The same case then played 106 s of video in 90 s.
- **Cost:** A switch discards the read-ahead. Slow relays lower the quality too. A rewind still starts at the highest
  rendition, so that nothing changes on a fast link, and its first seconds are slow on a slow one.
- **Test:** `rewind_follows_its_download_rate_without_a_gap`.
