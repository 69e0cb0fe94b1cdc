# `gust status` guessed the first sequence

- **Found by:** A model tester, part `record`.
- **Symptom:** For a channel with two broadcasts, `gust status --only-relay` gave the start of the newer one as `first_sequence`, on each relay that
  did not carry the channel yet.
- **Cause:** Such a relay accepts before its upstream has named the oldest stored segment. The viewer then estimates the range for its timeline, and
  the status printed that estimate.
- **Fix:** The status has a range only if a relay reported its start. The tester's script now gives the right value on five relays, and `null` on seven.
- **Cost:** `null` where the estimate was right, until the query is repeated. A player's timeline still starts at the newest broadcast without a report.
- **Test:** `status_has_no_range_unless_a_relay_reports_its_oldest_segment`.
