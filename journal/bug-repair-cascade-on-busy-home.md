# One busy home made repair copy a live channel to every relay

- **Found by:** a model tester of storage.
- **Symptom:** A further relay took the whole channel every 12 s: 18 copies after 180 s.
- **Cause:** A substitute that follows by repair always lacks the newest segments, so it was judged to make no progress and was
  replaced.
- **Fix:** A relay that lacks at most 32 sequences downloads them before it answers, for up to 4 s, and then takes the usual
  audit. A round replaces at most four slow relays. Counting a relay that claims to lack only the newest segments was rejected: a
  liar would never be audited.
- **Cost:** Such a round takes up to 4 s longer.
- **Test:** `substitute_that_follows_a_live_channel_by_repair_counts_as_a_copy`, which found 14 copies before the fix.
