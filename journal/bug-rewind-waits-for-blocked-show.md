# A rewind waited 5 minutes for a blocked show, and then skipped it without a gap

- **Found by:** the model that made [blocking relays list their segments](bug-blocked-video-reported-never-published.md).
- **Symptom:** as in the title. If the blocked show was the last, the rewind ended before it, which the tests of this fix showed.
- **Cause:** a relay that lists and refuses a segment counts as one that may yet serve it. The start of a rewind by a duration
  had no gap before a show without a link, and the search judged only the first sequence of a hole.
- **Fix:** a hole is never conclusively empty if blocking relays of three domains list some of it. If every relay that may hold
  it blocks the channel and later video is saved, it is skipped after the usual 5 to 10 s. A skipped hole that is known to have
  had video is always an `unavailable` gap, from its first listed sequence.
- **Rejected:** counting a refusal by a blocking relay as a denial. A segment on one such relay and two that restart would be skipped.
- **Cost:** while a relay that may hold the show is silent, the wait is still 5 minutes.
- **Tests:** `show_whose_holders_block_the_channel_is_a_gap_before_the_next_one`, `rewind_does_not_end_before_a_blocked_last_show`,
  `blocked_show_is_awaited_while_a_silent_relay_may_hold_it_and_is_then_a_gap`, `tests/regressions/rewind-waits-for-blocked-show.py`.
