# `gust status` said `offline` two seconds into an interruption

- **Found by:** a model tester, once. It repeated on real processes in three of three pauses of the publisher, of 2.6 to 3.4 s.
- **Decision:** `live` means that the newest media is at most 5 s old, so `offline` must not be said of a younger head without an end marker.
- **Cause:** the query took a viewer's stall reason, which names the streamer after 2 s without a header.
- **Fix:** the command repeats the query, at most twice, while the head is that recent. All three pauses then gave `live`.
- **Cost:** just after a publisher is killed, the answer takes 6.5 s instead of 2.2 s.
- **Gaps in the fix:** [the library and a fast clock](bug-library-status-differs-from-command.md).
- **Test:** `interruption_of_under_five_seconds_is_not_offline`.
