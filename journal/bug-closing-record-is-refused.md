# A show of many quick broadcasts never got its closing record

- **Found by:** two model testers, on real processes.
- **Symptom:** after 90 revocations or 128 pauses in a few minutes, an ended show stayed `open`.
- **Cause:** all versions of a channel's records shared one burst of 64, and the end came last.
- **Fix:** each state has its own budget, and a closed state's burst is as large as a channel's table.
- **Test:** `every_broadcast_of_a_quick_series_gets_its_closing_record`.
- **Cost:** one key can flood 424 versions at once and four in 10 s, where it had 64 and one.
