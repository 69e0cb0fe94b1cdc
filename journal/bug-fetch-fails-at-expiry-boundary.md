# A fetch failed at the boundary of the retention

- **Found by:** a model tester of storage.
- **Symptom:** After one home had been down for five minutes, the default fetch of a partly expired broadcast exited 1.
- **Cause:** That home expired its files later, and had kept only a fifth of the blocks, so the oldest segments were followed by
  a hole.
- **Fix:** Homes no longer release plain copies; see bug-shrinking-roster-loses-spread-segments.md.
- **Cost:** Storage takes 8 times the stream instead of 4.2.
- **Test:** `spread_segments_keep_exactly_five_plain_copies_through_restarts_and_losses`, and the script of the report.
